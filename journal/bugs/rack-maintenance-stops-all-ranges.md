# rack-maintenance-stops-all-ranges: a planned reboot of a large rack stops every range for 10 s

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use.

**How it showed.** The racks have 4, 1 and 1 storage nodes. `maintenance start --rack` succeeds for the large one. It is stopped with SIGTERM 10 s later. No range takes a write for about 10.6 s, though each keeps its leader and a majority. 2 of 2 runs; control passed.

**Cause.** Read, and `node show` confirms the seats. Each survivor still has four of its five notaries in that rack. `asNotary` (`internal/placement/seats.go`) treats a draining node as leaving, but not one in maintenance, as the roll does for keepers. `CheckMaintenance` counts only replicas.

**A fix, not yet tried.** `maintenance start` should return only once every staying node has a majority of notaries that stay. Move seats by the usual joint change, never by the shortcut for dead notaries. losable-zone-stops-all-ranges is the unplanned form, and better seats would mend both.

**Test.** `TestRackMaintenanceStopsAllRanges`, which is marked as expected to fail.
