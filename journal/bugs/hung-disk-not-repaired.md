# hung-disk-not-repaired: a node whose disk hangs is not repaired while its ranges are only read

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault

**How it showed.** With five nodes and `repair_wait` at 15 s, a follower's file system was frozen. After 75 s, no repair had begun. `explain` said that the leader "still hears it", and gave 150 s. By default that is 50 minutes. With four nodes, two in one rack, repair took 43 s. 2 of 2 runs; control passed.

**Cause.** `process.receive` (internal/store/receive.go) answers notaries' and ban probes outside the loop. `Mesh.hear` takes any frame for life. Only followers challenge peers (`doubtLeader`), so a quiesced leader never reports the replica down. `repairNeed` (internal/placement/planner/repair.go) then waits ten times as long. Read, and `explain` confirms it.

**A fix, not yet tried.** Count a replica as heard only by messages from its node's loop, such as its lists of followed ranges. Keep the long wait for a node that is merely cut off from the coordinator. Sending probes through the loop would slow every read.

**Test.** `TestHungDiskNotRepaired`, which is marked as expected to fail.
