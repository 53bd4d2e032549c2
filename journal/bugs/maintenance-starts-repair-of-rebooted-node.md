# maintenance-starts-repair-of-rebooted-node: maintenance of one node has another's replicas replaced, if that was rebooted twice

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use. The script sets `repair_wait=30s` to save time.

**How it showed.** S2 is stopped twice for 17 s, both times under maintenance, and is then well. Next, s3 is stopped under maintenance. About 15 s later, s2's replica is moved to the spare, because s2 "keeps falling silent". 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control. `health.update` (`internal/placement/planner/health.go`) counts planned silences as flaps. `repairNeed` (`repair.go`) then adds the absence under maintenance to `longestAway`, so `flappingNeed` replaces the "flapping" survivor. With the defaults, that takes two reboots in 10 minutes, and 150 s of other maintenance within them.

**Fix.** A silence during any part of which the node was in maintenance is no failure (`flapping.go`). The time of the node's return is kept apart, since leaders should still wait for it to settle.

**Cost.** A node that really fails under maintenance does not count as flapping.

**Tests.** `TestRebootsUnderMaintenanceAreNoFailures`. On real processes, the scene no longer showed the bug.
