# thief-holds-repair: one store certificate holds up all repair

**Status:** fixed.

**How it showed.** In the simulator, a thief added a learner to its own range, sent it nothing, and
reported a huge range and a slow node. Another range, which shared no node with it, was still short of a
replica after 24 hours. A lie about an inherited copy after a failover does the same.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The planner adopts the learner's move, and believes its size and rate
(`internal/placement/planner/move.go`). So that move holds the cluster's whole budget, until a deadline
that is worked out from the lie.

**Fix.** One sender's copies are confined to half of each budget that it shares with others
(`internal/placement/planner/share.go`). A copy of over 16 times `split_bytes` counts for that share of the
bytes from the start. Any copy that has lasted 10 minutes while others wait also gives up its slot at the
target, and is slowed to its share of the rates. No copy is given up for this. A sender could still begin
new copies all the time. So one that has held over half of a budget for 10 minutes, while others waited, gets
no new reservation for 5.

The same lie had a second way to stop repair: a range's size counted in full towards the disk of each of its
nodes, so they all looked full. A node now counts as little fuller than it says itself (`fullness` in
`weight.go`).

**What failed.** To charge every copy only a share would have let ordinary copies exceed the budgets of bytes.

**Cost.** The rates stay hard limits. The bytes in flight can exceed a budget by what huge or long copies are
not charged. A long copy that has made room stays slow to its end. An honest sender can be given a break too.

**Not covered.** Shares are for each node, and one certificate may have many. The planner does not know which
those are. A new leader also begins the 10 minutes again.

**Tests.** `TestOneStoreCertificateCannotHoldUpTheRepairOfOtherRanges` and
`TestAThiefsCopiesLeaveAShareOfEveryBudget` in `internal/lab/sim/placesim/thief_test.go`, and their mutants.

**Second reader.** Ten honest repairs of 9 to 46 minutes, on 4 to 12 simulated nodes with various
budgets, were run with and without the break. Nine took the same time. One took 19 minutes for 14,
where each node's budget had room for only one copy. No new lie was tried.
