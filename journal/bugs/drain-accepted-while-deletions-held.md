# drain-accepted-while-deletions-held: a drain without room is accepted while deletions are held

**Status:** fixed.

**Found by** a model, as a lead, and shown in the placement simulator. It has not been tried on real processes.

**How it showed.** Ranges had five replicas on five nodes, under a rule of three, as after a restore that has lost a rule. The dry run accepted the drain of a node, which had no target.

**Cause.** The dry run asked for room for the rule's replicas. While deletions are held, a range keeps as many as it has.

**Fix.** The dry run counts those. Its refusal names `meridian resume --deletions`.

**Cost.** None was seen.

**Not reproduced.** Such a range was once reported to have six voters. In 300 simulated runs of 20 random kills, returns, drains, moves and failovers each, every range ended with five.

**Test.** `TestADrainNeedsRoomForTheReplicasThatHeldDeletionsKeep`.
