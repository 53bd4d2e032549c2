# failover-forgets-named-leaver: `range move` removes another replica if the leading member dies

**Status:** fixed.

**Found by** an independent check on real processes, by a model.

**How it showed.** The leading member was killed amid `range move --from A --to B`. The range lost another replica than A's. Its data was whole.

**Cause.** Only the handoff told a successor whose replica a copy replaces. It lacks the last second's moves, and is dropped after 10 s without a leader.

**Fix.** Before the move is queued, the leader commits the range, its configuration's version and the two nodes to the log (`named.go`). The record
applies only to the range's next two changes, so nobody has to delete it. An older release ignores it, and so it needs no format level.

| option | verdict |
|---|---|
| Give up adopted copies whose purpose is unknown. | Not built. Every outage of the members would waste the copies of repairs. |
| Keep the leaver in the range's descriptor. | Not built. It changes the storage nodes' format, and TiKV has no such field. |
| Let the command repeat its request. | Not built. It fails with `--no-wait`, and races with the promotion. |
| **Commit requested moves to the log.** | Chosen. |

**Cost.** One commit for each requested move of a replica. The record holds the latest 256 that are unfinished, and others rely on the handoff.

**Test.** `TestASuccessorWithoutAHandoffDropsTheNamedReplica`.
