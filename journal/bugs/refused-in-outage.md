# refused-in-outage: some requests are not served in the first 40 s of an outage of the coordinator

**Status:** open. It is the cost of the fixes of [suspended-range](suspended-range.md), whose lost writes were worse.

**How it showed.** With all members off, and all of a range's nodes alive, release 0.1.0 served every client that had the route. Now these
get nothing until the coordinator is back. No answer is wrong.

- `client-go`, at a node to which it had no stream open. One that only swaps never has one.
- Any client, if half or more of the range's outsiders are dead or out of reach. Those are up to seven nodes that have no replica of it. With
  three replicas, one dead node is enough in a cluster of four or five.
- Any client, once a node's wall clock has stepped past the end of its lease. That stops the node's own ranges, and as an outsider it counts as dead.

**Found by** the check from outside, for the first case, and by the authors of the third and fourth fixes for the others.

**Cause.** In each case the node sees just what it would see if it had been suspended with its range, and that had been rebuilt elsewhere.

**Why it is not fixed.** To serve there acknowledges writes that are lost in that other history. The two promises cannot both be kept, and
safety wins. Use six storage nodes or more, and remove those that are dead for good.

**Tests.** `TestAStockClientWithoutAStreamIsServedInAnOutage`, `TestARangeServesInAnOutageBesideADeadOutsider` and
`TestARangeServesInAnOutageAfterAWallClockHasStepped` in
`internal/lab/checks/safety` are marked as expected to fail.

**Second reader.** Each of the first two marked tests failed as expected in 10 runs of 10, on crowded cores. Each passes once its trigger is left out: the first
with a client that has read before, and the second with the outsider alive.
