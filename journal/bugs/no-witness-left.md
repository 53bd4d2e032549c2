# no-witness-left: old data is served once every witness of the newer data is gone

**Status:** fixed. A rebuild is in [the roll](../roll.md) before it begins, and a restore that could miss that roll refuses. If the lost nodes are so
many that a restore could hear only them, the rebuild refuses until they are named as switched off. The argument below then no longer applies, unless that word is false,
which [the promises](../../docs/promises.md) state as an assumption. The rest of this entry is from before that.

**How it showed.** A range whose nodes were cut off was rebuilt on a new node, which took a write. That
node went down, the coordinator was restored from a backup that was older than both, and the old nodes
came back. They served the old value. A storage node that is rolled back does the same, if every witness
of its later writes is destroyed.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The rebuild was known only to the members' log, which the restore took back, and to the node
that is down.

**Why no fix can reach it.** The restored members and the old nodes hold just what they would hold if the
coordinator had been lost right after the backup, with no rebuild. They cannot wait for the new node,
since nothing tells them that it exists. A restore must serve in the harmless case, so it serves in this
one. Take a backup after each rebuild, and keep the nodes that were given up switched off.
[restore-before-rebuild](restore-before-rebuild.md) is the part that has been fixed. If the node that is
down is in the backup, but shares no range with the old nodes, the restored cluster could wait for it. It
does not, since any one dead node would then stop all keys.

**Tests.** `TestARestoreThatReachesNoWitnessOfARebuildLosesNoWrite`, and those in `internal/lab/checks/safety/roll_test.go`.
