# fast-keeper-stalls-timestamps: one storage node's fast clock turns a pause of 3 s into half a minute without timestamps

**Status:** fixed.

**Found by** an independent check of the fixes of recovery, by a model.

**What it takes.** One dead machine of three, with a member and a node. One other node's wall clock is a minute fast. A member pauses for 3 s. Both members' clocks are right, and so are those of two keepers of three.

**How it showed.** No timestamp for 31 s. The control and 92fad4cc need 1 s. 2 of 2 runs; control passed.

**Cause.** `keepersTime` (roll/proof.go) took the later of two keepers' wall clocks, and the leader then waited for the horizon. That came with [asking the keepers](put-back-beside-restart.md).

**Fix.** If a member has kept the time, and the log has lost no roll, a wall clock counts only as far as over half of those heard have got. The time for which keepers have held the roll counts as before.
Always taking the earlier clock was rejected, since one slow clock could then hide a rollback.

**Cost.** After a cold start, the later of two clocks still counts, and can cost up to 40 s. Nothing tells that from two members that were put back beside a slow keeper.

**Test.** `TestOneFastKeeperOfTwoDoesNotProlongAPause` in `groupsim`.
