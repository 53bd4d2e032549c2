# busy-range-has-writes-resent: each large value crossed the network twenty times

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** 30 gateways made three Puts of 8 MB to one range, over 1 Gbit/s. They sent over 10 GB for those 720 MB, and some failed.

**Cause.** Raft drops a write once a range has 16 MiB uncommitted, and the node answered that with NotLeader. The gateway then sent the value to each
follower, and to the leader again.

**Fix.** A write of over 64 KiB waits at the node until its range has room (store/writequeue.go). That is safe only since [the port bounds what
waits](../one-budget.md). The same load then sent 1,249 MB, and all 90 Puts landed in 29 s (one run).

A new answer, "busy", was not added: gateways of 0.3.0 would take it for a stale route, and send the value again all the same. A log that is full of small
or abandoned writes is still answered with NotLeader.

**Cost.** A busy range's waiting writes keep their share of the node's budget, so other ranges' large writes queue with them.

**Tests.** `TestLargeWritesWaitForABusyRange`, its mutant, and `TestAWaitingWriteHoldsUpOnlyItsRangesLargeWrites`.
