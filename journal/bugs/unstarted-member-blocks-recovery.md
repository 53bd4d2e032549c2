# unstarted-member-blocks-recovery: a member that was added and never started keeps the group from recovering by itself

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action, and a power cut. `member add m4` is run, and m4 never starts. Then all three voters lose power, and two return.

**How it showed.** No timestamp for 90 s, and no log said why the group did not recover. `status` still said that a majority "recovers by itself within 45 s". Without the `member add`, it does. 2 of 2 runs; control passed.

**Cause.** `placeAmongSurvivors` in internal/api/adminserver/unattended.go and `checkLosesNothing` in internal/recovery/unattended.go count every listed member. Two of four are no majority. Read; the control agrees.

**A fix, not yet tried.** A learner that has never had a voter ID, in the best log or in the newest roll, must not count. Leaving out all learners is unsafe: after a recovery, the only voter could then be the one damaged disk. `endsReserve` in recovery/switchedoff.go counts the same way.

**Test.** `TestUnstartedMemberBlocksRecovery`, which is marked as expected to fail.
