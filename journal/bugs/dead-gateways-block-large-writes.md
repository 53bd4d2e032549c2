# dead-gateways-block-large-writes: dead gateways stopped everyone's large writes

**Status:** fixed. It came with [the budget](../one-budget.md), and was never released.

**Found by** an independent check of the fixes, by a model.

**How it showed.** Four gateways lost power amid their writes, at nodes of 2 GiB. Another gateway's Put of 20 kB then failed after 62 s.

**Cause.** A request gets its share by its declared length, before its bytes arrive. Only gRPC's keep-alive took that back, after 80 s. The design had
allowed for one frozen identity, and two fill a lane.

**Fix.** While calls wait for the budget, the port closes a connection whose turn it is, and on which the kernel has counted no byte for 10 s
(`internal/port/stalled.go`). In the first case the longest Put now takes 12 s, and none fails (one run).

Two other ways were only argued. A shorter keep-alive would ping every idle gateway, and its pings queue behind values on a slow link. A deadline for
each request would cut off slow gateways, whose repeats would then never land.

**Cost.** A gateway that is paused for 10 s amid a large request loses its connection if others wait. While calls wait, each connection costs a system
call a second. Dead gateways that are queued behind each other take 3 s for each laneful, up to the keep-alive's 80 s. A gateway that is slow, and not
silent, still keeps its share until its value has arrived.

**Test.** `TestFrozenCallersKeepNobodyFromTheBudget`, with the mutant in `TestAPortThatSparesFrozenCallersIsCaught`, and
`TestOnlyACallerThatIsSilentInItsTurnIsStalled`.
