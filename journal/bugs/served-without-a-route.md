# served-without-a-route: just after `recover`, `status` says that all keys are served while their routes are refused

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action: `recover`, with many ranges.

**How it showed.** With 80,000 ranges, `status` said "all keys are served" while over 75,000 had yet to report. Requests for the routes, sent after that, got 503. It lasted 1.0 and 0.3 s. 2 of 2 runs; control passed.

**Cause.** Read. `availability.isServed` takes a node's list of served ranges, which comes with its first heartbeat. `health.Census.keys` ignores `Unreported`. But after a recovery, `placement.Leader.Route` refuses each range until its own report has come, so no new gateway can use it.

**Fix.** While the leader may lack routes that an earlier one gave out, a range that has not reported counts as unknown.

**Cost.** `status` says UNKNOWN for that long. A plain failover is not affected.

**Test.** `TestAnUnreportedRangeIsServedOnlyIfItsRouteIsGiven`. The scene passed on real processes.
