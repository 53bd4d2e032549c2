# demoted-for-full-disk: a healthy voter is dropped in favour of one whose disk is full

**Status:** open.

**How it showed.** One follower's disk was full. The other follower was away for 13 s, and was demoted on
its return. The voters that were left could commit nothing, so timestamps stopped at the ceiling. That
breaks P8. `meridian member remove` of the healthy follower was accepted, with the same result.

**Cause.** Both checks that a change leaves a running majority count a member whose disk is full,
although it can store no entry (`internal/consensus/leadership/membership.go`).

**What may fix it.** Count only the members that can write, and do not demote a member that has returned.

**Tests.** `TestARemovalThatLeavesAFullDiskInEveryMajorityIsRefused` in
`internal/lab/checks/safety/full_follower_test.go` is marked as expected to fail. It covers the removal.
The demotion has no test in the repository.
