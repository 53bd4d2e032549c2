# crash-loop-goes-unnoticed: a storage node that crashes every few seconds is given leaders again each time

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault that repeats, such as running out of memory. deploy/meridian-store.service restarts a node after 1 s.

**How it showed.** A node was killed seven times in about 90 s, and restarted each time. After each of the last three crashes, the planner moved leaders back onto it. `status` then said HEALTHY. No rule in deploy/alerts.yml counts restarts. 2 of 2 runs; control passed: after two outages of 17 s, the node got no leaders.

**Cause.** `health.update` (internal/placement/planner/health.go) notes a return only after `maxSilence`, which is 15 s. Shorter outages never count, though the coordinator grants every new incarnation. This was read, and the control agrees.

**Fix.** The registry counts each start that follows no clean shutdown, outside maintenance. Four within `repair_wait`, or five minutes if that is less, make the node flap until it has run for twice their mean interval, and for 20 s. `status` names it, as do `meridian_node_flapping` and its alert. To count a crash as an outage was rejected: two power cuts would then have barred every node from drains and balancing for ten minutes.

**Cost.** A node that crashes less often than every 100 s is not noticed. A leader that gets no handoff counts afresh.

**Tests.** `TestOnlyAnUncleanAndUnplannedEndCountsAsACrash` and `TestANodeInACrashLoopGetsNoLeaders`. On real processes, the scene no longer showed the bug.
