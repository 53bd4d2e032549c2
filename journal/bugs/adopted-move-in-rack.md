# adopted-move-in-rack: after a failover, a move within a rack gave that rack two voters of four

**Status:** fixed.

**How it showed.** In the placement simulator. The coordinator stopped while a replica was being copied to another node of
its rack, and started without a handoff. It promoted the copy, and removed the old replica in a second change. The loss of
that rack in between would have stopped the range.

**Found by** a reader of the planner.

**Cause.** The planner swapped the two in one change only if it knew three things that a new leader may not: whose replica the
copy replaces, that the range's leader is one of our own storage nodes, and who can take the lead if the old replica has it.

**Fix.** For a move that names no old replica, it works out which voter will go once the copy has its vote. And it puts the
promotion off until the heartbeats that it needs have come, or those nodes count as gone (`promoteStep`).

**Cost.** After a failover such a promotion can wait for a node's first heartbeat. One that replaces a dead voter does not.

**Second reader.** 300 fresh seeds of each random test of the simulator found one fault, which is [older](ended-copy-adopted.md). By reading,
each wait ends when its node is heard or counts as gone. On real processes, four moves within a rack were finished after their coordinator
had been killed, and no key was lost. Those runs could not tell one change from two.

**Tests.** `TestAnAdoptedMoveWithinARackNeverGivesThatRackTwoVoters` in `internal/lab/sim/placesim`.
