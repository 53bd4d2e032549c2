# merged-leftover: a leftover replica kept a range from electing a leader

**Status:** fixed.

**How it showed.** A node missed a merge and a split, and came back while another node was dead. A range
then served nothing, though two of its three nodes were up and one had all its data. The simulator's
strained runs found it in one seed of 2,200. The target of an undone merge could also stay for good.

**Cause.** The replica of the merged range kept its node from taking a copy of those keys, and was not swept
without the dead node's word. For a merge's target, the sweep wanted every route to be above the versions of
both ranges, which need never happen if the merge was undone.

**Fix.** The dead are not waited for once the routes show the merge, and one partner says that it had the
range and gave it up. Those are the two sources that any removal needs. The source's keys and the target's
are now each judged by their own range's epoch.

**What failed.** Taking any partner's word that it lacks the range was rejected. That partner may only have
missed a split, and false routes from outside the range could then have a true replica deleted.

**Cost.** The answer for a missing replica now says whether there is a tombstone. Release 0.1.0 does not
say so, and beside such a partner the dead are waited for as before. Whoever can forge a range's routes can
have a replica deleted if one of its partners is dead, and another has left the range or lies.

**Tests.** `TestRangeElectsALeaderThoughAVoterMissedAMergeAndASplit`,
`TestRangeElectsALeaderThoughAVoterMissedASplitAndAMerge`, `TestTargetOfAnUndoneMergeIsSweptAway` and
`TestFalseRoutesAndADeadPartnerDeleteNothing` in `internal/store`.
