# unstarted-member-blocks-recovery: a member that was added and never started keeps the group from recovering by itself

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action, and a power cut. `member add m4` is run, and m4 never starts. Then all three voters lose power, and two return.

**How it showed.** No timestamp for 90 s, and no log said why the group did not recover. `status` still said that a majority "recovers by itself within 45 s". Without the `member add`, it does. 2 of 2 runs; control passed.

**Cause.** The timer and `checkLosesNothing` each asked for a majority of all listed members. Two of four are none.

**Fix.** Both ask `Members.CanRecoverWith`. Half of four or six members suffice, if they have most of the votes. In the script, timestamps were then back after 39 s.

**Not taken.** The first idea was not to count a member that has never started. That is unsafe with two of them. Both may have been given votes since the last roll, so that two disks may be old, and those may be the two survivors'.

**Cost.** For that reason, two voters of three still wait for an operator if two members were added and not started. So does an only voter beside one.

**Tests.** `TestAMemberThatNeverStartedCostsNoRecoveryItsMajority` and `TestTwoOfFiveMembersDoNotRecoverByThemselvesWhoeverHasVotes`, in groupsim.
