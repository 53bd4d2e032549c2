# removal-no-election: two of three members never elect after a removal

**Status:** fixed.

**How it showed.** In the simulator, a group of four removed its dead member. The leader committed that,
and died before its followers learned of the commit. They gave no timestamp for 5 minutes, which breaks
P8. `meridian recover` was refused, because they were a majority.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Candidates count votes by the list of members that they have applied, which has four.
`internal/recovery/plan.go` counts by the last list in the log, which has three.

**Fix.** `member remove` now succeeds only once a majority of the new voters has applied the change
(`confirmChanges`). From then on any majority of them has a candidate that counts by the new list. If the leader
dies earlier, the command fails, and the group is still one of four that has lost two.

`meridian recover` now counts as candidates do, by the applied list as well as the last one, and by voter IDs.
So it runs in that state. A fresh storm had found a sibling, in which an uncommitted replacement of a voter ID
made the two lists differ.

**What failed.** On paper, letting candidates count by a list that they have not applied. Two of four do not show
that a change is committed, because the leader's own disk may lack it. The leader and the fourth member may then
still elect by a list from before the last change.

**Second reader.** Live and dead members were removed from real groups, and the leader was then killed. `torture`
interrupted and repeated removals. Nothing was found there.

But a repeated removal succeeded as soon as the leader's status no longer listed the member. In the simulator that
was too early under the same leader, whose death then stopped the group. The status now says `change_unconfirmed`
meanwhile, and the command waits for that to pass. A new leader is never early: it serves only once a majority has
stored its first ceiling, and that entry came with the news of the commit.

Another reader found nothing in that change. A real group of four lost a member to a removal and then its leader, and served.

**Cost.** A change of members is confirmed up to one heartbeat later. If the leader dies between the commit and
that confirmation, the group needs the leader back, or `meridian recover`.

**Tests.** The four in `internal/lab/sim/groupsim/removal_election_test.go`,
`TestARepeatedRemovalWaitsForTheConfirmation` in `internal/cli`, and the mutants `alive-by-the-last-list`,
`removal-confirmed-early` and `removal-shown-early`. Elections and commits are unchanged, and so are the models.
