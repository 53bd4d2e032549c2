# finalize-beside-dead-node: `upgrade finalize` succeeded while a storage node was down

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** A node had been stopped for 15 s. Finalizing succeeded, and the node could no longer be rolled back.

**Cause.** The leader went by the node's last heartbeat of its term, however old that was.

**Fix.** Each node must be heard after the command has begun, or at most 250 ms before, and must not have shut down
since. Its leftovers come with that same heartbeat.

**Cost.** Finalizing waits for one round of heartbeats, which takes half a second.

**Test.** `TestFinalizingIsRefusedBesideANodeThatHasStopped` in `internal/placement`.
