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

**Tests.** `TestGetStoreCallsARemovedNodeDestroyedAndNoTombstone` in `internal/placement`.
