# healthy-before-first-review: just after a failover, `status` could say HEALTHY although a range lacked a replica

**Status:** fixed.

**Found by** a repeat of the tests of real processes with random pauses, by a model.

**How it showed.** A test waited for HEALTHY in a new cluster, and stopped two of its three storage nodes. The one that it started again had no replica of the only range, so the range was not served.
That was seen once. The cause is from reading, and was then shown on the planner alone.

**Cause.** Only the planner knows that a range has fewer replicas than its rule asks for. `status` warns until every range has reported to a new leader, but the planner reviews a report up to 0.1 s later.
A range that a digest confirms can wait as long for the first stride of the scan.

**Fix.** Once every range is fresh, the planner says that it is still reviewing, until a round has left no report waiting and has begun any scan.

**Not taken.** Saying so whenever a report waits. A busy cluster would hardly ever be HEALTHY.

**What is left.** With over 1,024 ranges, one that the last handoff does not name is counted only when the scan reaches it.

**Cost.** After a failover, `status` says DEGRADED for up to 0.1 s longer.

**Test.** `TestProgressNeverHidesAShortRangeAtTheStartOfATerm` in `internal/placement/planner`.
