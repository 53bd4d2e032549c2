# large-rack: nothing is repaired after the loss of a rack with most of the nodes

**Status:** fixed.

**How it showed.** In the simulator, a rack with 7 of 13 nodes died. Every range kept its majority, and
the other nodes could meet the rule. After 24 hours none had been repaired, which breaks P6.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** When most nodes are silent, the planner suspects its own network, and holds all repair
(`internal/placement/planner/node.go`). That hold has no end.

**Fix.** The hold ends for a range once one of its nodes has been silent for `rack_wait`, and its leader
reports that replica as down too (`isOutwaited` in `internal/placement/planner/repair.go`). Silence is kept in
the log, so a failover does not begin the wait again. Nodes that have lost only the coordinator are still
waited for without end.

**Cost.** A split of the network that lasts beyond `rack_wait` now causes copies on the coordinator's side,
as it always did if fewer nodes were cut off.

**Tests.** `TestRepairFinishesAfterTheLossOfARackWithMostOfTheNodes` and
`TestALargeRackIsRepairedThroughFailovers` in `internal/lab/sim/placesim/unfinished_repair_test.go`, and the
planner's transcript `mostly-silent`.

**Second reader.** The fix had undone the rule that waits begin again after most nodes were silent.
In the simulator, all 12 nodes lost power for 30 minutes and came back 10 s apart. 52 GB were copied
to replace the late ones, where none had been before. The wait now starts again when a survivor
returns that fell silent with the missing node (`returnFromOutage`). A new leader does not know of
returns before its term. `TestNodesThatReturnInTurnFromALongOutageKeepTheirReplicas` shows it, and
`TestALargeRackIsRepairedBesideAFlappingNode` that later returns put nothing off.
