# large-writes-fill-node-memory: honest gateways got storage nodes killed

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** 40 gateways made three Puts of 8 MB each, at nodes of 2 GiB. The kernel killed a node within about 20 s, and then the next.

**Cause.** Memory was limited for each connection and each identity, and never for the process. No limit followed the process's memory.

**Fix.** [One budget](../one-budget.md), which has the options and the failed tries. A request of over 16 KiB waits for its share before it is read, and a
large reply before it is built. The logs kept for copies (1 GiB) and a certificate's queues to peers (256 MiB) now follow the node's memory too, as
does a limit on data (`RLIMIT_DATA`). Those three have no test of their own.

The budget alone kept the nodes alive, but only 21 of the 120 Puts landed in two minutes. With [the wait at a busy range](busy-range-has-writes-resent.md), all did.

**Cost.** See the entry on the budget.

**Test.** `TestAPortOutlastsOverloadWithinItsBudgets`, with the mutants in `TestAPortWithoutOneOfItsBudgetsIsCaught`.
