# backlog-keeps-uncallable-leader: a leader whose link drops large packets never hands over while scans of routes queue there

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** The leader's link dropped large packets, so the other members' calls to it failed. Such a leader is to hand over. With scans of routes queueing there, it never did.

**What it breaks.** P8: gateways get routes while a majority is connected.

**Cause** (read; the simulator agrees). health.isUncallable in internal/consensus/leadership/uncallable.go is false while the member has a backlog, since calls that wait behind a crowd would fail at the next leader too. But here the link makes the backlog, and the excuse has no deadline. [backlog-keeps-sick-leader](backlog-keeps-sick-leader.md) has the same cause.

**Fix.** None has been tried in the product. One idea is to let a backlog excuse a leader only for a limited time.

**Test.** `TestABacklogDoesNotKeepAnUncallableLeaderForEver`, in `groupsim`, is marked as expected to fail. It tells the members of the backlog and the failed calls, and plays no real link. `TestALeaderThatCannotBeCalledHandsOver` is its control.
