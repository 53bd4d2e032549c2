# undrained-retired-node: after a restore, `drain --cancel` kept a node that takes no replica

**Status:** fixed.

**How it showed.** By reading, and then with members in one process. A node that had retired returned after a `restore`, and was
[drained again](retired-witness.md). `meridian drain --cancel` made it a serving node, although it refuses every copy. The planner
could then choose it for moves that must fail. No data was at risk.

**Found by** a tester, as a lead.

**Cause.** The coordinator began the drain when the node registered, but did not record why.

**Fix.** The node's record now says that it had retired, and the command refuses.

**Cost.** That record has one new optional key. A leader of release 0.1.0 does not refuse.

**Second reader.** On real processes, a node was drained after a backup, and started again after the restore. `drain --cancel` was
refused, also after the member was killed and restarted. Once the other nodes were back, the drain ended and the node exited.

**Tests.** `TestTheDrainOfARetiredNodeCannotBeCancelled` in `internal/placement`.
