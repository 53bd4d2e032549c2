# drain-stalls-beside-large-zone: a silent zone that has most of the nodes stops drains in the other zones

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a zone is lost), and an operator's action.

**How it showed.** The zones have 2, 2 and 5 nodes. The largest is switched off, and `status` says that all keys are served. A drain in east is accepted, and moves none of its 5 tiny replicas in 45 s. `explain` says that "most nodes are silent at once". 2 of 2 runs; control passed.

**Cause.** Read, and `explain` shows it. `countSilence` (`internal/placement/planner/node.go`) sets `mostlySilent` even if one silent zone explains it all. By reading, that holds drains and transfers of leaders for `rack_wait`. Balancing, the relief of full disks, and moves by hand stop until the zone returns.

**A fix, not yet tried.** Leave one silent zone out of that count while the other zones are heard. Keep the hold for a coordinator that is itself cut off.

**Test.** `TestDrainStallsBesideLargeZone`, which is marked as expected to fail.
