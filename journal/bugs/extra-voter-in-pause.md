# extra-voter-in-pause: in a pause, an interrupted move leaves its range with an extra voter

**Status:** fixed.

**How it showed.** In the check's `cut-and-dead` (run 9) and `stranger` (run 10), the members changed leader amid a move by hand, with the
planner paused. The range served, but kept four voters. `meridian pause` had said "Moves in flight are finished", as it did in 0.1.0.

**Found by** a tester, on real processes.

**Cause.** A move is not stored. A new leader adopts any learner, even in a pause, and a range leaves joint consensus by itself. But between a
promotion and the removal that follows it, a range only has one voter more than its rule asks for. Dropping that voter is a new move, and waits
for `meridian resume`. By reading, so it does without a failover, if the removal is given up after 30 s.

**Fix.** On Meridian's own storage nodes, a move promotes and removes in one change, by joint consensus. The range's descriptor then names the voter that
leaves, and the range finishes by itself. If that voter leads, it first hands over.

| option | verdict |
|---|---|
| Let a paused planner drop extra voters. | Tried. It also took a range whose rule was lowered from three replicas to two, and a pause is how an operator stops that. |
| Store each move in the log before its promotion. | Not built. It costs a write of the members for each move. |
| Swap in every move, with no exception. | Tried. In the transcript `pd-11133`, 4 leads went back for a moment to nodes that heat had just moved them off. |
| **Swap, unless that would send a lead back and planning is not paused.** | No move is undone in that transcript. |

**What is left.** Three kinds of move still have an extra voter for a moment: that exception, a move of a range's only replica, and a move under TiKV.
If a pause and a change of leader both meet that moment, the voter stays until `meridian resume`. The range serves, and `status` counts it under `ranges-misplaced`.

**Cost.** A move that is to give the new replica the lead takes two transfers instead of one.

**Tests.** `TestAMovesLastStepIsTakenInAPauseAfterAFailover` in `internal/lab/sim/placesim`. `TestALoweredRuleDropsNoReplicaInAPause` fails with the first option.
