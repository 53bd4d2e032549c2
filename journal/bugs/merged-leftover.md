# merged-leftover: a leftover replica kept a range from electing a leader

**Status:** fixed.

**How it showed.** A node missed a merge and a split, and came back while another node was dead. A range
then served nothing, though two of its three nodes were up and one had all its data. The simulator's
strained runs found it in one seed of 2,200. The target of an undone merge could also stay for good.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The replica of the merged range kept its node from taking a copy of those keys, and was not swept
without the dead node's word. For a merge's target, the sweep wanted every route to be above the versions of
both ranges, which need never happen if the merge was undone.

**Fix.** The dead are not waited for once the routes show the merge, and one partner says that it had the
range and gave it up. Those are the two sources that any removal needs. The source's keys and the target's
are now each judged by their own range's epoch.

**What failed.** Taking any partner's word that it lacks the range was rejected. That partner may only have
missed a split, and false routes from outside the range could then have a true replica deleted.

**Second reader.** The first fix gave a stolen certificate a new way to delete data. A partner that had
merely left the range seconded forged routes, and a true voter was deleted while its other partner was dead.
A tombstone now lists the range's replicas, or none after a merge. Under TLS a partner stands in for the dead
only if it applied the merge or the asker's removal. Otherwise it names the replicas that it last knew, and
those are asked in turn. The answer also no longer borrows `ConfVer`, by which it passed for a later, empty
list of replicas, and wiped the one that the receiver had been given.

**Cost.** The tombstone and the answer for a missing replica are a few bytes longer, which release 0.1.0
ignores. Beside a partner of that release, or under TLS a tombstone of it, the dead are waited for as before.
Under TLS they are also if no live replica that can be found in this way knows more than the leftover does.

**Tests.** `TestRangeElectsALeaderThoughAVoterMissedAMergeAndASplit`,
`TestRangeElectsALeaderThoughAVoterMissedASplitAndAMerge`, `TestTargetOfAnUndoneMergeIsSweptAway`,
`TestFalseRoutesAndADeadPartnerDeleteNothing`, `TestLeftoverIsDisownedByAReplicaThatAPartnerNames` and
`TestUnderTLSOnlyAPartnerThatSawTheEndStandsInForADeadOne` in `internal/store`.
