# removal-counts-silent-nodes: `node remove` gave a node up although all the others were down

**Status:** fixed.

**Found by** `TestRemovingADeadNodeFreesRangesThatWaitForItToVerifyTheirDisks` on seed 3, and a second reader, a model.

**How it showed.** All six storage nodes were dead, and `status` said so. Amid elections, `node remove` gave one up, where it must refuse,
and then waited for the dead keepers. The other disks were whole, so nothing was lost. Of 45 fresh seeds, 3 showed it. Release 0.3.0 failed
in the same way on 1 of 45.

**Cause.** `CheckLoss` counts a node as running until it is overdue, which is three times the gap before its last heartbeat. The first
heartbeat that a leader hears has a gap of that leader's whole clock, and a pause makes a long one too. Which of the two it was here has not
been traced.

**Fix.** For a removal, one of our own nodes counts only if it was heard in the last 2 s. Nodes that speak only PD's protocol keep their
longer allowance.

**A wrong guess.** The command only said that the leader was replaced, so we took the test for one that needs a steady leader, and gave it
another seed. The second reader saw that a refusal never waits, so the removal must have been accepted. The node was indeed `lost`, and that
change was dropped.

**Cost.** A leader that hears heartbeats over 2 s late refuses a removal, which can be repeated. The planner's other uses of `overdue` still
have the long first gap.

**Test.** That scene, unchanged. Seed 3 fails without the fix, and with it 75 fresh seeds pass.
