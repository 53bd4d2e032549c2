# drain-stalls-beside-zone-in-maintenance: while a zone is off under maintenance, drains in other zones move nothing

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action.

**How it showed.** Far is switched off under four hours of maintenance. The drain of a node of east is accepted, and moves nothing in 45 s, though it has only 41 bytes. `explain` says that a node of far is in maintenance. Without maintenance, the same drain ends. 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control. `awaitsZone` (`internal/placement/planner/zone.go`) is false for a node in maintenance. So `diagnose` (`need.go`) returns the hold of the repair, and never reaches the eviction.

**Fix.** `absenceOf` (`absence.go`) gives the one reason for which a replica is away. One in maintenance keeps its place, as one in a silent zone does. Drains, the relief of full disks and transfers of leaders go on around both.

**Cost.** None is known.

**Tests.** `TestADrainGoesOnBesideMaintenance`. On real processes, the scene no longer showed the bug.
