# copy-grants: the grants for copies can keep a repair from finishing

**Status:** open.

**How it showed.** [The grants for copies](../copy-grants.md) brought four regressions. In the simulator,
a copy of 90 s never ended while the coordinator was away for 30 s in every 77. Nodes that list no
copies, like those of the last release, ran at 80 MB/s under a budget of 40. One node that found each new
leader late doubled the time of a repair in which it had no part. And on real nodes, a command with a
rate of 0, which means no limit, began no copy.

**Cause.** A grant that lapses cancels its copy, and does not pause it (`internal/store/leader.go`). A
new leader believes an empty list of copies, and charges a node that it has not heard with its whole
budget (`internal/placement/planner/takeover.go`). A rate of 0 grants nothing
(`internal/store/grant.go`).

**What may fix it.** Pause a copy whose grant has lapsed. Tell a node that lists no copies from one that
has none. Charge an unheard node only for the copies that it could have, and let a rate of 0 grant a
copy.

**Tests.** `TestRepairFinishesThoughOutagesOfTheCoordinatorRecur` in
`internal/lab/sim/placesim/unfinished_repair_test.go` is marked as expected to fail. It covers the
recurring outages. The other three have no test in the repository.
