# zone-with-empty-node-is-repaired: a silent zone is repaired in spite of `zone_wait`, if only one of its nodes holds replicas

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a zone is lost). The script shortens `repair_wait` and `rack_wait`.

**How it showed.** Three zones have two nodes each. One node of far is still empty. Far is switched off, with `zone_wait=forever`. After 20 s, its replicas were copied into east and west. `status` showed both its nodes as silent. 2 of 2 runs; control passed. With the default waits, a drain in west set off the same repair at once.

**Cause.** Read, and borne out by the control. `findSilentZones` (`internal/placement/planner/zone.go`) skips a node that is gone and empty (`isSilenceExpected`). The zone then seems to have one node, so it is never silent.

**A fix, not yet tried.** A node that fell silent with its zone counts towards the zone's size, even if it is empty. Counting long dead spares as missing would make one node's death look like a zone's. `countSilence` (`node.go`) skips the same nodes. `internal/api/health/zones.go` should agree with the planner.

**Test.** `TestZoneWithEmptyNodeIsRepaired`, which is marked as expected to fail.
