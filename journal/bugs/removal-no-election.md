# removal-no-election: two of three members never elect after a removal

**Status:** open.

**How it showed.** In the simulator, a group of four removed its dead member. The leader committed that,
and died before its followers learned of the commit. They gave no timestamp for 5 minutes, which breaks
P8. `meridian recover` was refused, because they were a majority.

**Cause.** Candidates count votes by the list of members that they have applied, which has four.
`internal/consensus/recovery/plan.go` counts by the last list in the log, which has three.

**What may fix it.** Let the candidates use the later list where that is safe. At the least,
`meridian recover` must count as they do.

**Tests.** `TestTwoOfThreeServeAfterTheLeaderDiesWhileRemovingADeadVoter` in
`internal/lab/sim/groupsim/removal_election_test.go` is marked as expected to fail. It accepts either: an
election, or a recovery that works.
