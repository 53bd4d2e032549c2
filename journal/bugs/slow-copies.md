# slow-copies: repair never finishes over slow links

**Status:** open.

**How it showed.** In the simulator, both survivors of a range of 240 MB sent at 2 MB/s, as between two
sites. 170 GB were copied in 24 hours, and the range still lacked a replica. That breaks P6.

**Cause.** A copy's deadline comes from an assumed rate, and is the same at each retry
(`internal/placement/planner/supervise.go`). The planner can choose a faster sender, but here there is
none.

**What may fix it.** Never give up a copy that makes progress, or lengthen the deadline at each retry.
Mind that a thief can lie about progress ([thief-holds-repair](thief-holds-repair.md)).

**Tests.** `TestRepairFinishesOverSlowLinks` in `internal/lab/sim/placesim/unfinished_repair_test.go` is
marked as expected to fail.
