# reverse-scan-first-range: a reverse scan of `client-go` fails if its range is just then merged into the first

**Status:** fixed. `client-go` is refused by default, and [package `client/txn`](../transaction-client.md) finds the range below a key with one lookup.

**Tests now.** `txntest.TestClientGoIsRefusedByDefault` and `txntest.TestAReverseScanOutlivesAMerge`.

The rest of this entry describes release 0.1.1, in which the bug was fixed in part. It is open for a transactional client, and for a raw one without `stockclient.GuardRawRoutes`.

**How it showed.** With no fault, one of about 1,000 raw reads beside merges failed after 42 s, with an empty error. It repeats when
a merge is placed between two of the client's lookups, also without the guards of package `stockclient`. No answer is wrong, and
nothing is lost.

**Found by** the second readers of [planted-route](planted-route.md) and [foreign-pairs](foreign-pairs.md), on real processes.

**Cause.** To find the range that ends at a key, `client-go` calls `GetRegion` and then `GetPrevRegion`
([reverse-scan](reverse-scan.md)). If that key has meanwhile become part of the first range, there is none before it. The client
repeats only the second call, until it gives up. A transactional scan finds its range with the same code.

**Fix.** If a guarded raw client's cache of routes is told that no range is before a key, the guard looks up the first range and gives
it that (`stockclient/firstrange.go`). Other callers of the same client get the true answer.

**Why the rest is open.** Only a range or a final error ends the client's loop, and the coordinator has no error that it takes as final.
To name the first range is a false answer for any other caller of `GetPrevRegion`, who sends the same bytes. `WrapTxn` gets a client
that is already made, whose lookups can be intercepted only by a data race. So give such a scan a deadline, and repeat it.

**Second reader.** On real processes under faults and merges, all of 1,956 reverse scans of a guarded client were answered. In a like run
without the guard, one of 669 failed after 41 s.

**Cost.** One more lookup in that case.

**Tests.** `TestAGuardedReverseScanOutlivesAMergeIntoTheFirstRange` in `internal/lab/checks/safety`. There,
`TestAReverseScanOutlivesAMergeIntoTheFirstRange` is marked as expected to fail.
