# restore-forgets-restarts: after a restore, a node that had restarted since the backup counted as not answering

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** The node was ready, but `status` said DEGRADED and blamed its address. Finalizing was refused.

**Cause.** The roll carries no incarnations, so the restored record named the earlier process. A node registered with
a new generation only if its address, version or labels differed.

**Fix.** It also registers if the record names another incarnation.

**Cost.** One commit for each such node, before its first heartbeat.

**Test.** `TestARestoreEndsWithTheNodesAsTheyWere` in `internal/lab/checks/safety` changes the nodes in several ways
after a backup, restores that, and compares their records.
