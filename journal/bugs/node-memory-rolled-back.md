# node-memory-rolled-back: a storage node that is put back with its memory elects a stale leader

**Status:** open.

**How it showed.** In a test. Nodes 1 and 2 committed a write while node 3 was down. Node 1 stopped, and
node 2 went back to before the write, without knowing of any restart. It reached only node 3, which it
elected. Node 3 read the old value, although the coordinator, which it reaches, had node 2's later stamp.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A running node's stamp is compared with the coordinator's only in its own heartbeats. Its peers
never make that comparison for it.

**What is left to try.** A candidate whose range has a silent node could fetch each voter's stamp from the
coordinator, and refuse a vote that was sent afterwards with a lower count of writes. That was not built.
It would make every election beside a dead node wait for the coordinator. It would also miss a node whose
count has passed the stamp again, and writes after the last heartbeat. With no later stamp at the
coordinator, the case looks exactly like a pause, as in [memory-rolled-back](memory-rolled-back.md).

Until then, do not resume a storage node from a snapshot of its memory. Boot it from the disk alone.

**Tests.** `TestANodeThatIsPutBackWithItsMemoryElectsNoStaleLeader` in `internal/store` is marked as
expected to fail. It imitates the restored memory: the node starts on its old disk, and is made to forget
that start.
