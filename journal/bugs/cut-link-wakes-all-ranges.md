# cut-link-wakes-all-ranges: one cut link between storage nodes keeps thousands of idle ranges awake

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault

**How it showed.** Three nodes held 6,000 idle ranges. 45 s after the link between two was cut, they used 133% of a core, against 3% before. The third node passed 1,821 kB/s, against 4. A put took 2,031 ms, against 42. `status` did not know whether 2,350 ranges were served. 2 of 2 runs; control passed.

**Cause.** A follower that does not hear its leader's node is woken (`reviewQuiescence`, internal/store/quiesce.go). It has a live majority, so `tickFollower` (group.go) never quiesces it. `replaceLeader` campaigns every 300 ms. The third replica hears the leader and refuses, but is woken, and wakes the leader. Nothing ends that while the link is cut. Read, and the symptoms match.

**Fix.** internal/store/cutlink.go. A node that has lost a leader's node for 2 s asks its other peers, once a second, whether they reach it. A follower quiesces while too few of its voters have lost that node for an election to be won. It wakes when an answer changes or lapses, when the link is back, and at any Raft message. That is one message for each pair of nodes, and none for each range. A peer that is heard but does not hear counts as lost too, and a leader no longer stays awake for it.

**Result.** In one run of the scene on a busy machine, the nodes used 8% of a core beside the cut, against 3% before it. The third passed 4 kB/s, as before.

**What failed.** The first version went only by the leader that the follower names. The simulator at once showed replicas that name none, because they had led or voted just as the link failed. So a replica that is asked for a pre-vote now says whom it follows.

**Not taken.** Moving every leader to the third node would keep all replicas current. But it would outdate thousands of routes, and put all the load of a small cluster on one node.

**Cost.** Three new kinds of message, which older nodes ignore. If the leader dies during the cut, a resting follower can learn of that a second late, unless a peer or a client wakes it first.

**What is left.** A node that has missed a split or a merge across the cut cannot take the resulting range until the link is back. That range, or its leftover, can stay awake until then.

**Tests.** `TestSimulatorBesideACutLink` demands rest, and on the old code 14 of its first 20 failing seeds had none. `TestAFollowerThatRestsBesideACutLinkReplacesADeadLeader` and `TestAFollowerThatRestsBesideACutLinkCatchesUpAfterIt` end the rest.

**Later.** About one fresh seed in 150 still failed: [stale-replica-stays-awake](stale-replica-stays-awake.md).
