# demoted-for-full-disk: a healthy voter is dropped in favour of one whose disk is full

**Status:** fixed.

**How it showed.** One follower's disk was full. The other follower was away for 13 s, and was demoted on
its return. The voters that were left could commit nothing, so timestamps stopped at the ceiling. That
breaks P8. `meridian member remove` of the healthy follower was accepted, with the same result.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Both checks that a change leaves a running majority count a member whose disk is full,
although it can store no entry (`internal/consensus/leadership/membership.go`).

**Fix.** Both count only the voters that can write (`writers`), the leader included. A silent voter is demoted
only while both others can. A voter that can write is removed only if a majority of the rest can. A member that
is down, or whose own disk is full, can be removed for as long as the group commits.

**Second reader.** A member that was down could still be removed beside a full disk. The removal waited in the log,
the member committed it on its return, and the group stopped. That is now refused once the ceiling has run out
(`TestAMemberThatIsDownIsNotRemovedInFavourOfAFullDisk`). Disks that are merely slow still allow it. The
simulator's first test now also requires its reservations to be committed.

**Cost.** A disk whose writes take over 0.4 s counts as unable to write, so it puts a demotion off too. A disk
that fills just as the demotion is proposed, or after it, still stops a group that has only two voters. So does
the removal of a member that is down, in the 3 s between another's disk filling and the ceiling running out. A third
reader showed that in the simulator. Until then, a full disk looks like a slow one.
[reboot-beside-full-disk](reboot-beside-full-disk.md) has since ended the first stop, and [removal-as-disk-fills](removal-as-disk-fills.md) the second.

**Tests.** `TestARemovalThatLeavesAFullDiskInEveryMajorityIsRefused` and
`TestAMemberThatReturnsIsNotDemotedInFavourOfAFullDisk` in `internal/lab/checks/safety`.
`TestAFullDiskCostsNoHealthyMemberItsVote` in `internal/lab/sim/groupsim`, with two mutants. The rule only
withholds changes, so the model is unchanged.
