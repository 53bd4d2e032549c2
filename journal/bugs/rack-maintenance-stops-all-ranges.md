# rack-maintenance-stops-all-ranges: a planned reboot of a large rack stops every range for 10 s

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use.

**How it showed.** The racks have 4, 1 and 1 storage nodes. `maintenance start --rack` succeeds for the large one. It is stopped with SIGTERM 10 s later. No range takes a write for about 10.6 s, though each keeps its leader and a majority. 2 of 2 runs; control passed.

**Cause.** Read, and `node show` confirms the seats. Each survivor still has four of its five notaries in that rack. `asNotary` (`internal/placement/seats.go`) treats a draining node as leaving, but not one in maintenance, as the roll does for keepers. `CheckMaintenance` counts only replicas.

**Fix.** Seats move, by the usual joint change, if the nodes in maintenance would take a majority with them. `maintenance start` waits for that, and for the keepers.
It is refused if fewer than two nodes would be left to keep the roll. [four-quorums](../four-quorums.md) has the options.

**Cost.** The command can take some seconds longer, and a node may have three seats during maintenance.

**Tests.** `TestServiceOutlastsMaintenanceOfAnyPlaceInEveryLayout`, `TestNodesInMaintenanceAreNeededUntilTheirSeatsHaveMoved`, `TestMaintenanceWaitsUntilTheNodeIsNoLongerNeededAsANotary`
and `TestMaintenanceIsRefusedIfNobodyCouldTakeOverTheRoll`. On real processes, the scene's first write then took 0.3 s.
