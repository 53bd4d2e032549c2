# extra-voter-in-pause: in a pause, an interrupted move leaves its range with an extra voter

**Status:** open, on purpose. Only the message and the documents have changed.

**How it showed.** In the check's `cut-and-dead` (run 9) and `stranger` (run 10), the members changed leader amid a move by hand, with the
planner paused. The range served, but kept four voters. `meridian pause` had said "Moves in flight are finished", as it did in 0.1.0.

**Found by** a tester, on real processes.

**Cause.** A move is not stored. A new leader adopts any learner, even in a pause, and a range leaves joint consensus by itself. But between a
promotion and the removal that follows it, a range only has one voter more than its rule asks for. Dropping that voter is a new move, and waits
for `meridian resume`. By reading, so it does without a failover, if the removal is given up after 30 s.

**Why it is not fixed.** A range whose rule was lowered looks just the same, and a pause is how an operator stops a mistaken rule from deleting
replicas. In a trial, letting such removals through finished the move, but also took a range from three replicas to two in a pause. Safety wins.
The planner's `Handoff` names some moves, but is up to 10 s old, may be missing, and misses a quick move, so it was not used. A whole fix
would store each move in the log before its promotion.

**What it costs.** The range has a fourth copy, and needs three voters of four. So it survives the loss of one node, as before.

**What changed.** `meridian pause` and [the operator's guide](../../docs/operating.md) now say so. `meridian status` already counted the range
under `ranges-misplaced`, beside its warning of the pause.

**Tests.** In `internal/lab/sim/placesim`, `TestAMovesLastStepIsTakenInAPauseAfterAFailover` is marked as expected to fail.
`TestACopyIsFinishedInAPauseAfterAFailover` and `TestAnExtraVoterIsShownInAPauseAndDroppedAfterIt` show what does hold, and
`TestALoweredRuleDropsNoReplicaInAPause` fails with the trial's change.
