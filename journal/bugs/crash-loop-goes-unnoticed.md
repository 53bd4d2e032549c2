# crash-loop-goes-unnoticed: a storage node that crashes every few seconds is given leaders again each time

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault that repeats, such as running out of memory. deploy/meridian-store.service restarts a node after 1 s.

**How it showed.** A node was killed seven times in about 90 s, and restarted each time. After each of the last three crashes, the planner moved leaders back onto it. `status` then said HEALTHY. No rule in deploy/alerts.yml counts restarts. 2 of 2 runs; control passed: after two outages of 17 s, the node got no leaders.

**Cause.** `health.update` (internal/placement/planner/health.go) notes a return only after `maxSilence`, which is 15 s. Shorter outages never count, though the coordinator grants every new incarnation. This was read, and the control agrees.

**A fix, not yet tried.** Count each start that follows no clean shutdown as a return, and name such a node in `status`. Do not count clean restarts, or planned ones: see maintenance-hangs-after-two-reboots. A flapping node must still lead if no other can.

**Test.** `TestCrashLoopGoesUnnoticed`, which is marked as expected to fail.
