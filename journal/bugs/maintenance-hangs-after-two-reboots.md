# maintenance-hangs-after-two-reboots: planned reboots count as flapping, so the next `maintenance start` hangs

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use (two rolling restarts within 10 minutes, as in an upgrade and its rollback).

**How it showed.** S2 and s3 are each stopped twice for 17 s, always under maintenance. Both are then ready, but listed as flapping. `maintenance start` for s1 has not returned after 30 s, and s1 still leads. `explain` says "nothing needs to move". By reading, it lasts for up to twice `repair_wait`. 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control. `health.update` (`internal/placement/planner/health.go`) notes a return even under maintenance. `standingOf` (`leading.go`) ranks a flapping node no better than one in maintenance, so `leaderNeed` finds no transfer, and no reason to show.

**Fix.** Planned silences are no failures. And a node in maintenance, or one that does not answer at its address, ranks below a slow, flapping or draining one, so it passes its lead to those.

**Cost.** The command still waits if no follower answers at its address.

**Tests.** `TestRebootsUnderMaintenanceAreNoFailures` and `TestANodeInMaintenancePassesItsLeadToAnAilingFollower`. On real processes, the scene no longer showed the bug.
