# thief-holds-repair: one store certificate holds up all repair

**Status:** open.

**How it showed.** In the simulator, a thief added a learner to its own range, sent it nothing, and
reported a huge range and a slow node. Another range, which shared no node with it, was still short of a
replica after 24 hours. A lie about an inherited copy after a failover does the same.

**Cause.** The planner adopts the learner's move, and believes its size and rate
(`internal/placement/planner/move.go`). So that move holds the cluster's whole budget, until a deadline
that is worked out from the lie.

**What may fix it.** Charge one copy at most a share of each budget. Mind that a copy which makes
progress must never be given up ([slow-copies](slow-copies.md)).

**Tests.** `TestOneStoreCertificateCannotHoldUpTheRepairOfOtherRanges` in
`internal/lab/sim/placesim/thief_test.go` is marked as expected to fail.
