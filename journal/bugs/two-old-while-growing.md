# two-old-while-growing: two old disks of five lose commits while only three members vote

**Status:** open.

**How it showed.** In the simulator, two members were added to a group of three, and had yet to start.
Two of the voters committed IDs while the third was cut off. Their disks were put back, and all five
machines lost power. The group came back without the commit, although a group of five is meant to survive
two damaged members. The Spin model is told to expect this failure.

**Cause.** The two were a majority of the three that voted, so no other disk has the entry. The
regrouping takes the best of the logs that are left, and resumes at its IDs
(`internal/consensus/leadership/regroup.go`).

**What may fix it.** The entry cannot be had back. But floors that are derived from the time would keep
IDs from repeating, as for [members-rolled-back](members-rolled-back.md). Or a group that is still
growing could wait for an operator after a power cut.

**Tests.** `TestTwoOldDisksOfFiveLoseNothingWhileTheGroupGrows` in
`internal/lab/sim/groupsim/old_disks_test.go` is marked as expected to fail.
