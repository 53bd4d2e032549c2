# report-read-after-cancel: a storage node read a list that its loop was still writing

**Status:** fixed.

**How it showed.** The race detector reported it once in a run of `internal/store`, and so failed the tests that were running then.
It was never seen to do harm.

**Found by** `make race`.

**Cause.** `sendReports` has the node's loop fill in its variables. If its session ends meanwhile, that event may still run. The
function then sent nothing more, but still ranged over one of those lists. A torn read of it could have been a panic.

**Fix.** It returns at once. The other callers of `call` were read, and use no result after an error.

**Cost.** None.

**Tests.** `TestASessionThatEndsReadsNothingOfItsLastEvent` in `internal/store`, which shows it only under `make race`.

**Second reader.** Read the change and the other callers of `call`, and found no fault. Under the race detector the test passed 25 times,
and fails without the fix. Nothing was run on real processes.
