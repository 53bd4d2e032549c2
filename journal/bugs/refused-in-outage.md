# refused-in-outage: some requests are not served in the first 40 s of an outage of the coordinator

**Status:** fixed. It was the cost of the fixes of [suspended-range](suspended-range.md), whose lost writes were worse.

**How it showed.** With all members off, and all of a range's nodes alive, release 0.1.0 served every client that had the route. In 0.1.1 these
got nothing until the coordinator was back. No answer was wrong.

- `client-go`, at a node to which it had no stream open. One that only swaps never has one.
- Any client, if half or more of the range's outsiders are dead or out of reach. Those are up to seven nodes that have no replica of it. With
  three replicas, one dead node is enough in a cluster of four or five.
- Any client, once a node's wall clock has stepped past the end of its lease. That stops the node's own ranges, and as an outsider it counts as dead.

**Found by** the check from outside, for the first case, and by the authors of the third and fourth fixes for the others.

**Cause.** In each case the node sees just what it would see if it had been suspended with its range, and that had been rebuilt elsewhere.

**Why it was thought unfixable.** To serve there acknowledges writes that are lost in that other history. That assumed that the other history
must be allowed to happen.

**Fix.** `range recover` now refuses to create it, unless the operator says that the machines are switched off. So the keepalive rule and the wall-clock
lease are gone, and a majority of a node's notaries takes the place of the outsiders ([ban-check](../ban-check.md)).

**What is left** is in P8. A request with no timestamp needs the coordinator. So do clusters of one or two nodes, and of three with one dead, where the coordinator's log
is a notary that the majority needs. Two nodes did serve through an outage in 0.1.1. Until an upgrade is finalized, writes still need the outsiders.

**Tests.** `TestARangeServesInAnOutageBesideADeadOutsider` and `TestARangeServesInAnOutageAfterAWallClockHasStepped` in `internal/lab/checks/safety` have lost their
marks. `seats_test.go` beside them adds a dead leader, a cut link and a dead zone, and `TestFourNodesOrMoreServeInAnOutageBesideAnyDeadNode` in `internal/store` has a mutant.
The test of a new stream of `rawkv` went with raw writes.
