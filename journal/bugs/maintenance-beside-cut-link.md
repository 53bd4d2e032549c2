# maintenance-beside-cut-link: maintenance is granted although the other replicas cannot reach each other

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a cut link), and a planned reboot.

**How it showed.** The link between a range's two followers is cut. `status` names both, and says that it cannot afford to lose a storage node. Yet `maintenance start` for the leader's node succeeds. With that node stopped, the range takes no write for the 30 s that were tried, and `status` says IMPAIRED. 2 of 2 runs; control passed.

**Cause.** Read, not proved. `CheckMaintenancePart` in `internal/placement/planner/check.go` counts the replicas that the present leader hears. It never asks whether those that stay hear each other, although the planner has `hears`, and `status` uses that evidence in `countDependable`.

**A fix, not yet tried.** Refuse unless a majority of the staying voters are linked to one of them. `spoilsMaintenance` and `CheckLoss` count in the same way. Refusing beside any cut link would block harmless reboots.

**Test.** `TestMaintenanceBesideCutLink`, which is marked as expected to fail.
