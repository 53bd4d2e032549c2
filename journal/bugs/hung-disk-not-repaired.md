# hung-disk-not-repaired: a node whose disk hung was not repaired while its ranges were only read

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault

**How it showed.** With five nodes and `repair_wait` at 15 s, a follower's file system was frozen. After 75 s, no repair had begun. `explain` said that the leader "still hears it", and gave 150 s. By default that is 50 minutes. With four nodes, two in one rack, repair took 43 s. 2 of 2 runs; control passed.

**Cause.** `process.receive` (internal/store/receive.go) answers notaries' and ban probes outside the loop. `Mesh.hear` takes any frame for life. Only followers challenge peers (`doubtLeader`), so a quiesced leader never reports the replica down. `repairNeed` (internal/placement/planner/repair.go) then waits ten times as long. Read, and `explain` confirms it.

**Fix.** A node's loop sends each peer a message every second. A peer that misses it for 1.5 s now challenges the node, and takes it for dead 3 s
after the last, whatever else the link carries. Reports count the time that it is down from that message, and heartbeats list it as unheard. In the
script, repair ended after 15 s.

**Cost.** A node whose loop stalls for 3 s now counts as dead even while it answers probes. Challenges need a finalized upgrade from 0.1.1.

**Tests.** The ailment `hung` of `TestSimulatorWithAnAilingNode`, with its mutant.
