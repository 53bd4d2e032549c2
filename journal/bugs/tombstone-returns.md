# tombstone-returns: running stock clients never used a removed node that a restore let return

**Status:** fixed.

**How it showed.** A node was removed after a backup. After the `restore` it was started again, joined under its old ID, and
was given a leader. Every call of the running `client-go` clients then failed for that range, until they were restarted.
`status` said that the cluster was healthy. No answer was wrong.

**Found by** a tester, on real processes.

**Cause.** `client-go` never asks again about a store that `GetStore` has called a tombstone. A removal is kept only in the
members' log, so it is final only until a restore.

**Fix.** `GetStore` says `Tombstone` only of a node that will hold no replica again. A node that is told of its removal, holds no replica
and has taken part in no rebuild, *retires*: it notes that in its directory, and then tells the coordinator. The directory then never takes a replica, whatever a
restore has forgotten ([retired-witness](retired-witness.md)). It is set aside only when the coordinator itself refuses it, as before. A node that is stopped first is told
in the answer to its shutdown, and `meridian drain` waits up to 2 s for its nodes to retire.

Any other removed node is `Offline` and physically destroyed, as a lost one is. Storage nodes of both releases take that for gone.
`GetAllStores` and `pd-ctl` say `Tombstone` of both kinds. A node with a replica never retires, so a restore is still the way back
from a mistaken removal.

**What failed.** The first fix hid every tombstone. But a tombstone also makes `client-go` drop its routes to that node within 15 s.
Without one it keeps each until it is used, or has been idle for 10 minutes. A second reader saw that twice after an ordinary drain:

- A new node took the address, and answered each old route with `StoreNotMatch`. The client then closes all its connections there,
  and other callers' raw writes ended as unknown. A node now answers `RegionNotFound` if it knows that the one named is gone.
  One that runs 0.1.0 does not.
- Nobody took the address. The client's first call there fails, and it marks a raw write as a retry. A leader that has lately
  received the range refuses that as unknown ([raw-swap](raw-swap.md)). It was one put of 24, since the failure drops the other
  routes. Since nodes retire, that can happen only in those 15 s again.

**What was not built.** The coordinator could say `Tombstone` of every node that it heard until its removal. But that node may
die before it is told, or run 0.1.0, and so return.

**Cost.** For a node that has not retired, `GetStore` differs from PD's, and clients keep idle routes as above. That is one that
was dead, still had a replica, was in the cluster during a `range recover`, runs 0.1.0, or left under members of 0.1.0. A stock client that had failed at it goes on probing its
address, once a second. After a restore, a retired node is listed as silent until it is started, or `node remove` is run again.

A node's identity, its record in the log and its shutdown each have one more optional field, which 0.1.0 ignores. So stock clients
must still be restarted if a node returns that 0.1.0 called a tombstone, or if 0.1.0 is started on a retired directory after a restore.

**Second reader.** On real processes, retirement at first silenced a witness. A rebuild's survivor was drained onto nodes that had
joined later, and a backup from before the rebuild was restored. The pair that had been given up waited for the survivor, which
would not start, and said to run `node remove`. After that, two groups each acknowledged a first write of one key. Now a node
with a ban or a roll on its disk does not retire.

Under TLS, no other node's certificate, nor a gateway's, could retire a node, and a node's own could not before its removal. All
three founders were drained and retired, and an older backup was restored. The range served, and `node remove` cleared the list.
Two raw writes right after a drain ended as unknown, as above. Release 0.1.0 was not run beside this change.

A third reader found that the rule for rebuilds holds, but that the same cause silenced the witness of an old disk:
[retired-witness](retired-witness.md). By reading, `RegionNotFound` is given only for a node that is gone, and only makes a client look up its route.

**Tests.** In `internal/placement`: `TestGetStoreCallsARemovedNodeDestroyedAndNoTombstone` and `TestGetStoreCallsARetiredNodeATombstone`.
In `internal/store`: `TestADrainedNodeStaysOutAfterARestore`, `TestANodeThatIsStoppedRightAfterItsDrainRetiresToo`,
`TestARemovedNodeWithAReplicaDoesNotRetire`, `TestARetiredDirectoryIsSetAsideOnlyOnTheCoordinatorsWord` and
`TestARouteToAGoneNodeCostsItsSuccessorNoConnection`.
`TestADrainedNodeThatTookPartInARebuildDoesNotRetire` is there too, and `TestADrainedSurvivorStillTellsOfItsRebuildAfterARestore`
is in `internal/lab/checks/safety`. In `internal/cli`: `TestADrainWaitsBrieflyForItsNodeToRetire`.
