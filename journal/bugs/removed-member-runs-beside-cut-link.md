# removed-member-runs-beside-cut-link: a removed member does not stop while its link to the leader is cut

**Status:** fixed.

**Found by** an independent check of the fixes of membership, by a model.

**What it takes.** One cut link, between the leader and the follower that is replaced. That follower still reaches the other one.

**How it showed.** It still ran 30 s later, and its `status` listed the old group. It stopped once the link was back. 2 of 2 runs at db8593b6, and 1 of 1 at 92fad4cc, so eab69235 did not cause it; control passed.

**Cause.** A member stops when a leader tells it to, and members' messages had only the direct path.

**Fix.** The follower passes the removed member's messages on, and the leader's refusal comes back the same way ([detours-between-members](../detours-between-members.md)).

**Cost.** Nothing beyond that of detours.

**Test.** The cases "is replaced" of `TestOneCutLinkKeepsNoMemberFromItsVote`, in groupsim.
