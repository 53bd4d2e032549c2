# tombstone-returns: running stock clients never used a removed node that a restore let return

**Status:** fixed.

**How it showed.** A node was removed after a backup. After the `restore` it was started again, joined under its old ID, and
was given a leader. Every call of the running `client-go` clients then failed for that range, until they were restarted.
`status` said that the cluster was healthy. No answer was wrong.

**Found by** a tester, on real processes.

**Cause.** `client-go` never asks again about a store that `GetStore` has called a tombstone. A removal is kept only in the
members' log, so it is final only until a restore.

**Fix.** `GetStore` calls such a node `Offline` and physically destroyed, as it does a lost one. Storage nodes of both releases
take that for gone. `GetAllStores` and `pd-ctl` still say `Tombstone`.

**What was not built.** A node could take a new ID when it meets a new generation with no replica. That would miss one that
was removed while it was dead, since its disk still has replicas.

**Cost.** `GetStore` differs from PD's. A stock client that had failed at a removed node goes on probing its address, once a
second, until it restarts. A client that was told of a tombstone by release 0.1.0 must still be restarted.

**Second reader.** A tombstone also made `client-go` drop its routes to that node within 15 s. Now it keeps each until it is
used, or has been idle for 10 minutes. That showed twice after an ordinary drain, on real processes, and not without the fix:

- A new node took the address, and answered each old route with `StoreNotMatch`. The client then closes all its connections there,
  and other callers' raw writes ended as unknown. A node now answers `RegionNotFound` if it knows that the one named is gone.
- Nobody took the address. The client's first call there fails, and it marks a raw write as a retry. A leader that has lately
  received the range refuses that as unknown ([raw-swap](raw-swap.md)). It was one put of 24, since the failure drops the other
  routes. This is left as a cost. A drained node exits, so it could happen before too, but only in those 15 s.

The tester's case passes. Nodes of 0.1.0 were drained and removed under these members, and their addresses used again. The removed
ones stopped, and stayed out. A successor that runs 0.1.0 still answers `StoreNotMatch`.

**Tests.** `TestGetStoreCallsARemovedNodeDestroyedAndNoTombstone` in `internal/placement`, and
`TestARouteToAGoneNodeCostsItsSuccessorNoConnection` in `internal/store`.
