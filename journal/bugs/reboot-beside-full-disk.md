# reboot-beside-full-disk: a reboot beside a member with a full disk stops the group until an operator acts

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults. One follower of three has had a full disk for 20 s. The other follower reboots.

**How it showed.** 82 s later it was not admitted, and timestamps had stopped. `recover` refused: "the group is alive". The verdict of `status` was "timestamps wait for the storage nodes", which were all well. If the full member is dead instead, the group serves. 2 of 2 runs; control passed.

**Cause.** Only silent voters were demoted, so the admission needed the full disk for its commit. The leader kept its lease on heartbeats, so neither a regrouping nor a recovery began.

**Fix.** Each member tells how long its write has been stuck (`internal/consensus/leadership/faileddisk.go`).

- A voter of three is demoted after 10 s of that, like a silent one. Its own pauses do not count.
- If the reboot comes sooner, or the group has five members, the leader gives way once it cannot commit although most members can write. They then recover by themselves.
- A regrouping that needs a write from such a member says so, and no longer passes for progress, which would put the recovery off.

The second rule also ends the stop that [demoted-for-full-disk](demoted-for-full-disk.md) had left: a disk that fills while only two have votes.

**A failed try.** At first the members still never recovered. `checkDead` counted the full member among those that could elect a leader.
And once it was demoted, the check of a removal no longer saw it, so that the sound follower could be removed. `TestAFullDiskCostsNoHealthyMemberItsVote` caught that.

**A stop that the fix caused.** If the sound follower returned from a long absence, the leader proposed the demotion at once. That follower was still in doubt, so its acknowledgement did not count, and no doubt ends during such a change.
The full member still made a majority, so no floor was taken either. `TestAMemberThatReturnsIsNotDemotedInFavourOfAFullDisk` showed it. The demotion now waits until the doubt has ended, and a failed disk keeps no leader from a floor during a change.
`TestAMemberReturnsBeforeOrDuringTheDemotionOfAFullDisk` stages both.

**Cost.** A member that was demoted for its disk no longer counts in quorum checks. If one of the other two then dies, timestamps stop at once, where they used to go on below the last ceiling.

**Test.** `TestAMemberThatCannotWriteCostsNoMoreThanADeadOne`, in groupsim, plays each of 24 histories with the member dead, and then with its disk hung.
