# reboot-beside-full-disk: a reboot beside a member with a full disk stops the group until an operator acts

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults. One follower of three has had a full disk for 20 s. The other follower reboots.

**How it showed.** 82 s later it was not admitted, and timestamps had stopped. `recover` refused: "the group is alive". The verdict of `status` was "timestamps wait for the storage nodes", which were all well. If the full member is dead instead, the group serves. 2 of 2 runs; control passed.

**Cause.** `shouldDemote` in internal/consensus/leadership/demotion.go demotes only silent voters. So the admission (`nextEntry`) needs the full disk for its commit. The leader keeps its lease on heartbeats, so neither `regroup` nor `RecoverUnattended` begins. Read; the control agrees.

**A fix, not yet tried.** A voter that cannot write must cost no more than a dead one. Demote it while both others can write. A leader that cannot commit should not count as alive in `checkDead`, nor blame the keepers. Letting the rebooted member vote under its old ID is unsafe. See also recovery-needs-full-disk.

**Test.** `TestRebootBesideFullDisk`, which is marked as expected to fail.
