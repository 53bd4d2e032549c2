# new-leader-forgets-that-a-node-moved: after a failover, an empty node does not replace one that had moved to its address

**Status:** fixed.

**Found by** a repeat of the tests of real processes with random pauses, by a model.

**How it showed.** A storage node of three moved to another address, served there, and was wiped and started again. The members elected another leader meanwhile.
The empty node joined, but the wiped one counted only as silent. The third node was off too, so the cluster waited for `meridian node remove`, as `status` said.

**Cause.** A node that moved and never sent a stamp was probably an old copy of a disk, so it is not called lost, and is awaited at its former address. Stamps reach the log only every 2 to 25 s,
and the record kept the former address until the node's next start. So to a new leader, any node that has moved once and has since died looks like such a copy.

**Fix.** The first heartbeat with a stamp from the new address is answered only once the log has dropped the former one. Calling the node lost whenever the leader is new could have given up a sound disk.

**Cost.** One write to the log for each move, on the path of that one heartbeat. No answer was wrong.

**Tests.** `TestANewLeaderKnowsThatAMovedNodeHasServed` in `internal/placement`, with a mutant, and `TestAnEmptyNodeReplacesOneThatHadMovedAlsoAfterAFailover` in `internal/placement/registry`.
