# drain-that-barely-fits: a drain was accepted whose last replicas found no room

**Status:** fixed.

**Found by** a model's reading of [the earlier fix](drain-accepted-without-room.md).

**How it showed.** Four ranges of 500 MB were to move to three nodes with room for 850 MB each. The dry run accepted that, though each node can take only one.

**Cause.** The maximum flow divides a range's bytes among nodes.

**Fix.** The drain must also meet one of two conditions. Either the bytes fit although every node but one wastes the room of the largest range, or the replicas fit although all are that large. The first alone would refuse two ranges for two nodes that each have room for one. The second alone would refuse many small ranges beside a large one. A fixed margin of some percent has both faults.

**Cost.** A drain that would fit only with luck is refused, and the message says how much room would do. The dry run computes up to four more flows. The planner chooses targets one range at a time, so where rules share nodes it can still fill one that another range needed.

**Test.** `TestADrainIsAcceptedOnlyIfWholeRangesFit`.
