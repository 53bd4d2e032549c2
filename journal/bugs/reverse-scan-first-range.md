# reverse-scan-first-range: a reverse scan of `client-go` fails if its range is just then merged into the first

**Status:** open.

**How it showed.** With no fault, one of about 1,000 raw reads beside merges failed after 42 s, with an empty error. It repeats when
a merge is placed between two of the client's lookups, also without the guards of package `stockclient`. No answer is wrong, and
nothing is lost.

**Found by** the second readers of [planted-route](planted-route.md) and [foreign-pairs](foreign-pairs.md), on real processes.

**Cause.** To find the range that ends at a key, `client-go` calls `GetRegion` and then `GetPrevRegion`
([reverse-scan](reverse-scan.md)). If that key has meanwhile become part of the first range, there is none before it. The client
repeats only the second call, until it gives up. A transactional scan finds its range with the same code.

**What may fix it.** `GetPrevRegion` could name the first range for a key inside it, but that is a false answer for its other callers.
The guards could make that change for their own client only. Neither was tried. Until then, give a reverse scan a deadline, and repeat it.

**Cost.** None so far.

**Tests.** `TestAReverseScanOutlivesAMergeIntoTheFirstRange` in `internal/lab/checks/safety`, which is marked as expected to fail.
