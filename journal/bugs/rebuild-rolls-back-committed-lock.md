# rebuild-rolls-back-committed-lock: a rebuild discarded a committed write that its survivor held

**Status:** fixed.

**Found by** a reading of garbage collection, and shown on real processes by an independent check, both by models.

**How it showed.** A node died with a secondary lock, and the transaction committed. Its primary key was overwritten, and a lifetime passed. The secondary's other two nodes were then lost,
and the first returned. After `range recover`, the key had no value.

**Cause.** The search for old locks reads only leaders. So the primary's version, the only record of the commit, was collected, and the survivor's lock counted as rolled back.

**Fix.** Each node tells the coordinator the oldest lock on its whole disk, up to the safe point. It looks only while it is ready, since a replica that is behind may still be sent old locks.
The coordinator hands out the lowest figure among the nodes that may return. A collection still removes every old version, but leaves a record of the commit timestamp for each
transaction from that figure on (`mvcc/keptcommits.go`). A new leader keeps all outcomes until every node has told it.

| option, weighed on paper | why not |
|---|---|
| Hold the safe point, or the collection, for a replica that lags | A dead zone would fill the disks. |
| Commit a lock that has no record | Some of those were rolled back. |
| Turn old versions into deletions | Each later collection of a hot key would step over all of them, inside the node's loop. |
| Keep only the outcomes from before the node fell silent | It may have been cut off from the coordinator alone, and have gone on taking locks. |

**Cost.** While a node is away and not removed, each collected version leaves its key and 16 bytes. That also holds until every node runs this release. Each node searches its followers' blocks with locks once for each safe point.
A replica of an older release keeps no such record, and a range that it leads answers as before. A replica that gets an old lock after its node was last ready is covered only if the lock is not below that report.

**Tests.** `TestACollectionKeepsTheOutcomesThatANodeMayNeed` and `TestANodeNeedsTheOutcomeOfItsOldestLock` in `internal/store/collector`, and
`TestOutcomesAreKeptForEveryNodeThatMayReturn` in `internal/placement`, with a mutant each.
