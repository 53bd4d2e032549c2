# removal-as-disk-fills: removing a member that is down, just as another's disk fills, stops the group

**Status:** fixed.

**How it showed.** In the simulator, b was down and c's disk had been full for a second when the operator removed b.
The removal waited in the log. When b returned it committed its own removal, and a and c could commit nothing more.

**Found by** a third reader of [demoted-for-full-disk](demoted-for-full-disk.md).

**Cause.** Slow disks must not keep a dead member in the group, so a removal was refused only once the ceiling had
run out. That takes 3 s, and until then a full disk looks like a slow one (`RemoveMember` in
`internal/consensus/leadership/membership.go`).

**Fix.** Before the leader proposes the removal of a voter that cannot write, it proposes an empty entry, and waits
until a majority of the remaining voters has stored that (`continueRemoval`). It refuses the removal if the ceiling
runs out first, or if the member returns and is needed, and otherwise after 6 s.

A disk that fills after that stops any group of two, until it is freed. So does one that fills in the second before
a healthy member is removed, since no write has shown it yet. That removal commits at once, and never waits in the log.

**Second reader.** Nothing was found, by reading, or by removing a killed and a paused member from a real group. No real
disk was filled.

**Cost.** Such a removal takes one more commit, and its refusal can take 6 s. No format changes.

**Tests.** In `internal/lab/sim/groupsim`, `TestARemovalJustAsADiskFillsStopsNoGroup` and the three tests after it,
with the mutants `remove-without-a-probe` and `probe-for-ever`. The mutant `remove-the-absent-beside-a-full-disk` is
now caught by `TestARemovalWaitsForASlowDiskAndIsRefusedForAFullOne`, since the empty entry guards its old case too.
The rule only delays a change of members, which the model already lets a leader do.
