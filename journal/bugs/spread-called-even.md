# spread-called-even: a span that was all on three nodes was called as even as the nodes allow

**Status:** fixed.

**Found by** a model, [on real processes](../runs/breaking-nodes-and-agents.md#spreading-a-span). No release has it.

**How it showed.** Beside a dead node, `meridian range spread` ended with "as even as the rules and the nodes allow", and with 0 to 60 replicas and leaders on a node.

**Cause.** A pass over the span skips the ranges that wait for a dead node, so that the others can be dealt. It did not count them.

**Fix.** It counts them, and the command says how many cannot be dealt yet. It still ends, since the wait can take hours.

**Test.** `TestASpreadBesideADeadNodeIsNotCalledEven`, which failed before the fix.
