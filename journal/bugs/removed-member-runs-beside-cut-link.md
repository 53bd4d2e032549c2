# removed-member-runs-beside-cut-link: a removed member does not stop while its link to the leader is cut

**Status:** open.

**Found by** an independent check of the fixes of membership, by a model.

**What it takes.** One cut link, between the leader and the follower that is replaced. That follower still reaches the other one.

**How it showed.** It still ran 30 s later, and its `status` listed the old group. It stopped once the link was back. 2 of 2 runs at db8593b6, and 1 of 1 at 92fad4cc, so eab69235 did not cause it; control passed.

**Cause.** A member stops when a leader tells it to (`firstRefused` in internal/consensus/leadership/node.go). The follower that it hears does not pass that on.

**A fix, not yet tried.** Have it ask the leader through a member that it reaches, or state the limit.

**Test.** `TestRemovedMemberRunsBesideCutLink`, which is marked as expected to fail.
