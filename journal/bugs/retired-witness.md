# retired-witness: after a restore, a drained node would not start to expose an old disk

**Status:** fixed.

**How it showed.** On real processes. A range was on nodes 1 to 3. Node 3 died and was replaced, a write was acknowledged, and node 1
was drained. Then node 2's disk was put back, the coordinator was restored from a backup from before all that, and the two new nodes
were down. Nodes 2 and 3 rightly waited for node 1. But that would not start, and said to run `node remove`. After that command they
served the value from before the write. Release 0.1.0 has no such refusal.

**Found by** a second reader, from a lead.

**Cause.** The fix of [tombstone-returns](tombstone-returns.md) made a drained node's directory exit at every start. It holds no data,
but it has its peers' stamps, and after a restore the coordinator no longer has.

**Fix.** A retired directory starts again if a restore has forgotten its removal, and so verifies or exposes its peers' disks. Stock
clients need only that it never holds a replica. So it refuses every copy, and says that it has retired when it registers. The
coordinator then drains it, which ends once every range has reported. A rebuild puts an empty range on a draining node only if no other is live.

**What failed.** Not retiring a node that has a stamp would retire none. Removing it at once would end the wait for it.

**Cost.** Members of 0.1.0 do not drain such a node by themselves, so run `meridian drain` there. If a rebuild finds only retired
nodes, stock clients must be restarted. A drained node that is removed, or is not started, is still a witness less
([no-witness-left](no-witness-left.md)).

**Second reader.** On real processes, a second restore while the retired node ran made the coordinator forget the drain. A rebuild
then put a range on it, which stock clients that knew it as a tombstone would never use. It now registers in every generation
(`TestARunningRetiredNodeSaysSoAfterAnotherRestore`), and the range went to another node. By reading, it gets no replica from a split or as a first range.
A further reader found no fault in that, by reading: the node registers before its first heartbeat, and a removed one is still refused.

**Tests.** `TestADrainedNodeStillExposesAnOldDiskAfterARestore` in `internal/lab/checks/safety`, `TestARetiredNodeThatRegistersIsDrained`
in `internal/placement`, `TestADrainingNodeIsGivenNoEmptyRange` in `internal/placement/rebuild`, and `TestADrainedNodeStaysOutAfterARestore`
in `internal/store`.
