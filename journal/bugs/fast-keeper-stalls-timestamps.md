# fast-keeper-stalls-timestamps: one storage node's fast clock turns a pause of 3 s into half a minute without timestamps

**Status:** open.

**Found by** an independent check of the fixes of recovery, by a model.

**What it takes.** One dead machine of three, with a member and a node. One other node's wall clock is a minute fast. A member pauses for 3 s. Both members' clocks are right, and so are those of two keepers of three.

**How it showed.** No timestamp for 31 s. The control and 92fad4cc need 1 s. 2 of 2 runs; control passed.

**Cause.** `keepersTime` (roll/proof.go) takes `times[len(times)/2]`, which of two answers is the later. `lackingFloors` then waits for the horizon. The journal admits that wait only if the members are behind most keepers.

**A fix, not yet tried.** Go by the keepers' wall clocks only if no member has kept the time (`HasLostTime`), or if over half of those heard agree. The time for which they have held the roll needs no wall clock.

It is a cost of [asking the keepers](put-back-beside-restart.md). Taking the earlier of two clocks was considered, and not done: one slow clock could then hide a rollback.

**Test.** `TestFastKeeperStallsTimestamps`, which is marked as expected to fail.
