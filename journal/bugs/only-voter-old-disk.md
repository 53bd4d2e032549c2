# only-voter-old-disk: an only voter on an old disk regroups with empty learners

**Status:** open.

**How it showed.** In the simulator, `meridian recover` made one member the only voter, and it gave out
IDs. Its disk was put back, and it started beside two learners with empty disks. It led again, with IDs
below those that had been confirmed.

**Cause.** An only voter whose disk is unverified is normally refused a regrouping. It is allowed one if
a learner has been wiped (`internal/consensus/leadership/regroup.go`), which is the usual state just
after a recovery.

**What may fix it.** Empty learners should not count towards that regrouping, so that the voter waits for
`meridian recover`. Floors that are derived from the time would also do, as for
[members-rolled-back](members-rolled-back.md).

**Tests.** `TestAnOnlyVoterOnAnOldDiskDoesNotRegroupWithEmptyLearners` in
`internal/lab/sim/groupsim/old_disks_test.go` is marked as expected to fail.
