# maintenance-beside-cut-link: maintenance is granted although the other replicas cannot reach each other

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a cut link), and a planned reboot.

**How it showed.** The link between a range's two followers is cut. `status` names both, and says that it cannot afford to lose a storage node. Yet `maintenance start` for the leader's node succeeds. With that node stopped, the range takes no write for the 30 s that were tried, and `status` says IMPAIRED. 2 of 2 runs; control passed.

**Cause.** Read, not proved. `CheckMaintenancePart` in `internal/placement/planner/check.go` counts the replicas that the present leader hears. It never asks whether those that stay hear each other, although the planner has `hears`, and `status` uses that evidence in `countDependable`.

**Fix.** Maintenance needs, in each range, a staying voter that is linked to a majority. So does a removal or a promotion during maintenance.
`CheckLoss` is unchanged: the node that it gives up is silent already, so a refusal would keep no range served.

**Cost.** Such a refusal takes 2 s. The leader looks twice, since the peers of a node that has just restarted list it as unheard until their next heartbeats.

**Tests.** `TestMaintenanceIsRefusedJustIfACutLinkPartsTheOtherReplicas`, `TestNoRemovalLeavesMaintenanceBesideACutLink` and `TestMaintenanceIsRefusedOnlyWhileACutIsStillReported`. On real processes, the scene's maintenance was refused.
