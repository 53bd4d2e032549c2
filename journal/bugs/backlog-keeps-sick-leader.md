# backlog-keeps-sick-leader: a starved leader stays while lookups wait for it

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** The leader's process gets only a fifth of the time, as beside a busy neighbour. Gateways take timestamps and look up routes. The lookups wait for that leader, which therefore never hands over. It was first seen on separate machines. The script showed it three times, and not in a replay.

**What it breaks.** P8, by which a slow leader is replaced. `status` itself calls the member sick.

**Cause** (read). While lookups wait at the leader, Member.hasBacklog is true, and the judge in internal/consensus/linkmap/judge.go wants a larger gain for longer before it moves the lead. It assumes that the crowd would follow the lead. But a starved leader makes its own backlog, and the excuse has no deadline. [backlog-keeps-uncallable-leader](backlog-keeps-uncallable-leader.md) has the same cause.

**Fix.** None has been tried in the product. One idea is to let a backlog excuse a leader only for a limited time.

**Test.** `TestBacklogKeepsSickLeader`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it. **It has not been seen to show the bug in this form:** on four cores of a busy machine its load never got going, with the programs of 917675b2 either.
