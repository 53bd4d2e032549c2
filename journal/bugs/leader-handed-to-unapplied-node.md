# leader-handed-to-unapplied-node: a returning node is given leaders before it has applied its log, and those ranges stop

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault: a storage node is restarted under writes

**How it showed.** A node was stopped during 40 s of small writes. About 11 s after its return, the planner gave it 9 of 30 leaders. Reads of those ranges waited 11 to 13 s. Just before, `status` said HEALTHY, while the node's `/readyz` said that all its replicas were behind. 2 of 2 runs; control passed.

**Cause.** `step.leavesHealthy` (internal/store/step.go) and `follower.lags` (leader.go) go by Raft's match index. A follower acknowledges entries long before it applies them (deferral.go). The new leader serves nothing until it has applied them all. Read, and the symptoms match.

**A fix, not yet tried.** A follower reports what it has applied. It counts as behind, and gets no leadership, until that is near the commit index. Serving before applying would give stale reads. `handOver` (cutoff.go), `successor` (group.go), promotions and merges ignore it too.

**Test.** `TestLeaderHandedToUnappliedNode`, which is marked as expected to fail.
