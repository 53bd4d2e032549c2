# regroup-full-disk: with one full disk, a regrouping gets only one attempt

**Status:** fixed.

**How it showed.** In the simulator, all three members lost power, and one disk could not be written.
Another member was cut off for a second during the first attempt to regroup. There was no leader a minute
later, though all had intact logs and two could write.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** `considerProposal` in `internal/consensus/leadership/regroup.go` waits for every pending
write. The member with the full disk never finishes its write for the first attempt, so it never
considers a second.

**Fix.** A member waits only for the writes that safety needs: one that gives up its voter ID, and one that
replaces its log (`settled`). That goes for the proposer too, and for a member whose disk cannot record that it
is stale. A majority must still store the new term before the regrouping counts.

A full disk still holds a regrouping up if it has a verified voter ID, or is in the middle of storing one, because
a restart could bring that ID back. Freeing that disk, or rebooting its machine, ends the wait.

**Second reader.** Each kind of write that can be pending was read against the argument in `regroup.go`. A term
counts as stored only once every write has ended, so the shorter wait bears on no commit. Nothing was found.

**Cost.** None.

**Tests.** The two in `internal/lab/sim/groupsim/regroup_full_disk_test.go`, and the mutant
`regroup-only-with-an-idle-disk`. The model's `FULL_DISKS` already lets a member accept any number of
regroupings without storing their terms.
