# large-rack: nothing is repaired after the loss of a rack with most of the nodes

**Status:** open.

**How it showed.** In the simulator, a rack with 7 of 13 nodes died. Every range kept its majority, and
the other nodes could meet the rule. After 24 hours none had been repaired, which breaks P6.

**Cause.** When most nodes are silent, the planner suspects its own network, and holds all repair
(`internal/placement/planner/node.go`). That hold has no end.

**What may fix it.** End the hold after `rack_wait`, for the ranges whose leaders also report those nodes
as down.

**Tests.** `TestRepairFinishesAfterTheLossOfARackWithMostOfTheNodes` in
`internal/lab/sim/placesim/unfinished_repair_test.go` is marked as expected to fail.
