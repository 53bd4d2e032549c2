# rare-rollbacks: a voter that was put back elected a leader that lacked commits

**Status:** fixed.

**How it showed.** Of 750 fresh seeds of `TestRollbackStorms`, these failed after the fixes of [put-back-voter](put-back-voter.md): 9200400, 9200456, 9200457, 9200580.
Timestamps went back by up to 2.4 s, and one seed had two leaders in a term.

**Cause.** It is the same in all four, and none breaks an assumption. The victim had restarted since its snapshot, so no echo showed it its future. It voted for a member
that had missed under 2 s. That leader doubted the victim, but ended the doubt once the third member showed its term. Raft raises the term of a member that refuses its vote,
so that showed nothing. In three seeds the third member had applied entries that the leader lacked, and in 9200457 it had led in that very term.

**Fix.** [One rule](../doubt.md) replaces the earlier patches: a member counts a peer's word only if it has itself learnt all that was decided before their present contact began.
That now covers votes, acknowledgements and bounds too.

The victim is also told more surely. An echo showed it its future only in the same process, and only until its clock had passed that moment. So commits could be lost although a member
had heard it since the snapshot. Members now remember what each voter ID has applied, and one that lacks it rejoins (`TestAVoterThatHasBeenHeardSinceItsSnapshotLosesNoCommit`).

**Tests.** `groupsim.TestAMemberThatOnlyShowsTheTermDoesNotMakeUpForAVoteInDoubt` failed before, and has a mutant. `TestRollbackStorms` keeps the four seeds, and
`TestRoughRollbackStorms` is new. `spec/check trace putback/rare-rollbacks` shows it in the model.
