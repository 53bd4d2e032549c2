# drain-stalls-beside-large-zone: a silent zone that has most of the nodes stops drains in the other zones

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a zone is lost), and an operator's action.

**How it showed.** The zones have 2, 2 and 5 nodes. The largest is switched off, and `status` says that all keys are served. A drain in east is accepted, and moves none of its 5 tiny replicas in 45 s. `explain` says that "most nodes are silent at once". 2 of 2 runs; control passed.

**Cause.** Read, and `explain` shows it. `countSilence` (`internal/placement/planner/node.go`) sets `mostlySilent` even if one silent zone explains it all. By reading, that holds drains and transfers of leaders for `rack_wait`. Balancing, the relief of full disks, and moves by hand stop until the zone returns.

**Fix.** Nodes in maintenance, and those of a single silent zone, do not count towards "most nodes are silent". With two silent zones the hold stays.

**Cost.** With only two zones, a leader that is cut off from the larger takes it for lost. Its replicas still fall under `zone_wait`.

**Tests.** `TestADrainGoesOnBesideASilentZoneWithMostNodes`. `TestALeaderThatHearsOnlyItsOwnZonePlansNothing` guards the other side. On real processes, the scene no longer showed the bug.
