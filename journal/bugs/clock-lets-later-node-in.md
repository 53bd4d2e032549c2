# clock-lets-later-node-in: a node was let in once the clock had passed its data

**Status:** fixed.

**Found by** a model, [on reading the vetting](../runs/breaking-lookups-and-refusals.md). No release has it.

**How it showed.** A cluster was founded without a floor, or with too low a one. A node whose data another oracle had stamped 10 minutes ahead was refused, and was let in 10 minutes
later. A transaction that had begun meanwhile, and had waited for its route, would miss writes from before the founding. A node that first came after those 10 minutes was never refused.

**Cause.** The data was compared with the timestamps that are yet to be given, and not with those that can still read.

**Fix.** It must be at or below the operator's floor or the safe point. The clock counts only for data that this cluster has stamped: that of a node which has a range with a route,
or for which [a range vouches](silent-node-moves-in.md), and whose data has never been ahead of the clock.

| option | why not |
|---|---|
| Only make a refusal last | A node that comes late is never refused. |
| Log the time of the founding, as a floor that needs no flag | The first leader's clock may be behind that time, so every founding would need a ceiling. The manual asks for the flag anyway. |
| Let the clock count only if all of the node's ranges have routes | This was tried first. A node that was down during the cutover gets writes from its peers before its first heartbeat, and would be refused for a lifetime. |
| Accept only the floor | A `meridian-store` or a node of the kit has stored the cluster's fence by then, so no second founding could take it. |

**Cost.** Without the flag, a node with any data is now refused, and one of ours waits for a lifetime. So do nodes of the kit that a restore has forgotten, if no known node shares a range with them.

**What it takes on trust.** No transaction that began before the node's timestamp runs on without a hold for longer than the lifetime. The manual says to keep the gateways stopped.
And a node that shares a range with an accepted one is judged by the clock, so a floor that the operator has given too low is not always noticed. The same goes for a database whose one range looks unused.

**Tests.** `TestALaterNodeWaitsUntilNoOlderTransactionCanRead` and `TestDataThatTheClusterHasStampedNeedsNoFloor`, with two mutants. Both failed before the fix.
