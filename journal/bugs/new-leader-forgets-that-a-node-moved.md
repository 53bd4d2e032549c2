# new-leader-forgets-that-a-node-moved: after a failover, an empty node does not replace one that had moved to its address

**Status:** open.

**Found by** a repeat of the tests of real processes with random pauses, by a model.

**How it showed.** A storage node of three moved to another address, served there, and was wiped and started again. The members elected another leader meanwhile.
The empty node joined, but the wiped one counted only as silent. The third node was off too, so the cluster waited for `meridian node remove`, as `status` said.

**Cause.** A node that moved and never sent a stamp was probably an old copy of a disk, so it is not called lost, and is awaited at its former address. Only the leader's memory has the stamps,
and the record keeps the former address until the node's next start. So to a new leader, any node that has moved once and has since died looks like such a copy.

**Not tried.** Logging the end of the former address at the first stamp. That adds a write to the path of heartbeats. Calling the node lost whenever the leader is new could give up a sound disk.

**Cost.** Its replicas are replaced only after `repair_wait`, and whatever needs its word waits for `meridian node remove`. No answer is wrong.

**Tests.** `TestAnEmptyNodeReplacesOneThatHadMovedAlsoAfterAFailover` in `internal/placement/registry` is marked as expected to fail. `TestAnEmptyNodeReplacesOneThatHadMoved` is its control.
