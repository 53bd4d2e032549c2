# regroup-full-disk: with one full disk, a regrouping gets only one attempt

**Status:** open.

**How it showed.** In the simulator, all three members lost power, and one disk could not be written.
Another member was cut off for a second during the first attempt to regroup. There was no leader a minute
later, though all had intact logs and two could write.

**Cause.** `considerProposal` in `internal/consensus/leadership/regroup.go` waits for every pending
write. The member with the full disk never finishes its write for the first attempt, so it never
considers a second.

**What may fix it.** Let a member consider a later proposal while its write for an abandoned one is
pending.

**Tests.** `TestASecondAttemptToRegroupSucceedsWithOneFullDisk` in
`internal/lab/sim/groupsim/regroup_full_disk_test.go` is marked as expected to fail.
