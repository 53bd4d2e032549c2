# restore-undoes-finalizing: a restore silently undid finalizing, and a drain then stopped every key

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** A backup from before finalizing was restored while the storage nodes were off. The members stayed at level 1, and so removed drained notaries without replacing them.

**Cause.** Only the restore itself raised the level, from the nodes that answered it.

**Fix.** A heartbeat tells the level of the node's disk. After a restore, the leader finalizes again once most certificates report the newest level. Until then no such node's drain ends.

**Cost.** Finalizing needs every member and node. While one is away, only the leader's log says that the level is behind, and `status` does not.

**Test.** `TestARestoredGroupFinalizesAgainIfItsNodesHave`.
