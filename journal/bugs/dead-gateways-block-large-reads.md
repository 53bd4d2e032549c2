# dead-gateways-block-large-reads: dead gateways stopped everyone's large reads

**Status:** fixed. It came with [the budget](../one-budget.md), and was never released.

**Found by** an independent check of the fixes, by a model.

**How it showed.** A machine with eight gateways lost power amid reads of 8 MB. Another gateway's Get of 300 kB then failed after 60 s.

**Cause.** No large answer is built once unread ones take three quarters of the budget. So the sum never reached the limit at which a connection is
closed, and the dead kept their part until gRPC's keep-alive ended them, after 80 s.

**Fix.** [The same as for writes](dead-gateways-block-large-writes.md): while a call waits for room, a connection that holds answers and has moved no
byte for 10 s is closed. In the first case the longest Get now takes 11 s, and none fails (one run).

**Cost.** A gateway that takes nothing of its answers for 10 s loses its connection if others wait. One that goes on sending is not closed, even if it
never reads.

**Test.** `TestFrozenCallersKeepNobodyFromTheBudget`, with the mutant in `TestAPortThatSparesFrozenCallersIsCaught`.
