# maintenance-amid-move: a move could put a majority on nodes that were in maintenance

**Status:** fixed.

**How it showed.** A replica was being moved to one node when that node and another of the range's were put into
maintenance. Both commands succeeded, and the move was finished. The range stopped when the two nodes did.

**Found by** a tester, on real processes.

**Cause.** The command counts the voters that a range has at that moment, and nothing kept that count true.

**Fix.** The planner takes no step that leaves a range without the majority that it has outside maintenance. It gives
up a copy whose promotion would, and delays such a removal. The command counts a learner that has caught up, since
its promotion may be on its way.

**Cost.** Such a copy is wasted. The command may be refused for a moment at the end of one.

**Second reader.** The first case passes on real processes. A move within a rack promotes and removes in one change,
which the check took for a promotion alone. Under a rule of two or four replicas, that still spoiled the majority, in
the simulator. Such a copy is now given up too (`TestASwapDoesNotPutHalfOfTheVotersOnNodesInMaintenance`).

**Tests.** `TestAMoveDoesNotPutAMajorityOnNodesInMaintenance` in `internal/lab/sim/placesim`.
