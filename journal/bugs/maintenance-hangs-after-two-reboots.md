# maintenance-hangs-after-two-reboots: planned reboots count as flapping, so the next `maintenance start` hangs

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use (two rolling restarts within 10 minutes, as in an upgrade and its rollback).

**How it showed.** S2 and s3 are each stopped twice for 17 s, always under maintenance. Both are then ready, but listed as flapping. `maintenance start` for s1 has not returned after 30 s, and s1 still leads. `explain` says "nothing needs to move". By reading, it lasts for up to twice `repair_wait`. 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control. `health.update` (`internal/placement/planner/health.go`) notes a return even under maintenance. `standingOf` (`leading.go`) ranks a flapping node no better than one in maintenance, so `leaderNeed` finds no transfer, and no reason to show.

**A fix, not yet tried.** A silence under maintenance is no flap. A node that is about to stop should pass its lead to any healthy follower, even a slow one. Do not let the command return while the node leads.

**Test.** `TestMaintenanceHangsAfterTwoReboots`, which is marked as expected to fail.
