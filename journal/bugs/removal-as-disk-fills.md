# removal-as-disk-fills: removing a member that is down, just as another's disk fills, stops the group

**Status:** open.

**How it showed.** In the simulator, b was down and c's disk had been full for a second when the operator removed b.
The removal waited in the log. When b returned it committed its own removal, and a and c could commit nothing more.

**Found by** a third reader of [demoted-for-full-disk](demoted-for-full-disk.md).

**Cause.** Slow disks must not keep a dead member in the group, so a removal is refused only once the ceiling has
run out. That takes 3 s, and until then a full disk looks like a slow one (`RemoveMember` in
`internal/consensus/leadership/membership.go`).

**What may fix it.** Commit an empty entry among the members that stay, before the removal is proposed. A disk that
fills after that stops any group of two. Freeing the disk ends the outage.

**Tests.** `TestARemovalJustAsADiskFillsStopsNoGroup` in `internal/lab/sim/groupsim` is marked as expected
to fail.
