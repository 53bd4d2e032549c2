# drain-stalls-beside-zone-in-maintenance: while a zone is off under maintenance, drains in other zones move nothing

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action.

**How it showed.** Far is switched off under four hours of maintenance. The drain of a node of east is accepted, and moves nothing in 45 s, though it has only 41 bytes. `explain` says that a node of far is in maintenance. Without maintenance, the same drain ends. 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control. `awaitsZone` (`internal/placement/planner/zone.go`) is false for a node in maintenance. So `diagnose` (`need.go`) returns the hold of the repair, and never reaches the eviction.

**A fix, not yet tried.** A zone in maintenance should hold up no more than a silent one. `isSteady` has the same test, so full disks and leaders should stall too. Do not just let the move begin: `voterToRemoveBeside` would then drop the replica in maintenance (move-drops-node-in-maintenance).

**Test.** `TestDrainStallsBesideZoneInMaintenance`, which is marked as expected to fail.
