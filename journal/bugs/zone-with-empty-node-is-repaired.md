# zone-with-empty-node-is-repaired: a silent zone is repaired in spite of `zone_wait`, if only one of its nodes holds replicas

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a zone is lost). The script shortens `repair_wait` and `rack_wait`.

**How it showed.** Three zones have two nodes each. One node of far is still empty. Far is switched off, with `zone_wait=forever`. After 20 s, its replicas were copied into east and west. `status` showed both its nodes as silent. 2 of 2 runs; control passed. With the default waits, a drain in west set off the same repair at once.

**Cause.** Read, and borne out by the control. `findSilentZones` (`internal/placement/planner/zone.go`) skips a node that is gone and empty (`isSilenceExpected`). The zone then seems to have one node, so it is never silent.

**Fix.** `attendanceOf` (`absence.go`) counts a rack's or a zone's nodes for the planner and for `status` alike. A silent node that is empty or draining counts unless it went over `repair_wait` before the others. The same mistake cut `rack_wait` short. A drain that began within 15 s of a zone's loss also had it repaired, since `holdsUpDrain` looked only at the rack. Mending that was not enough: a copy that ended in those seconds still took the place of the zone's replica. Both now ask `wentWithZone`.

**Cost.** A zone of two nodes, one of which died long ago, still counts as a zone of one, and is repaired.

**Tests.** `TestAZoneIsWaitedForThoughOnlyOneOfItsNodesIsNeeded`, `TestARackIsWaitedForThoughOnlyOneOfItsNodesIsNeeded` and `TestADrainJustAfterAZoneIsLostRepairsNothing`. `TestASpareThatDiedLongAgoMakesNoZoneSilent` guards the other side. On real processes, the scene no longer showed the bug.
