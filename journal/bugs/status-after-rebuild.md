# status-after-rebuild: a lost commit was called rolled back

**Status:** fixed.

**How it showed.** A second reading ran `range recover` from a survivor that had missed the commits of some primary keys. Their other keys, in
healthy ranges, showed the payments. `txn.DB.TxnStatus` said "rolled back", so a gateway would have paid those keys again.

**Cause.** A commit that spans a rebuild was already told that its outcome is unknown. The question about an outcome was overlooked.

**Fix.** The range marks such a verdict with an action of its own, and `TxnStatus` returns `ErrUndetermined`. A reader still takes the verdict, and removes the locks.

**Second reading,** by a model that had not written the fix. The watermark is at or above a timestamp from after the lost nodes' leases, so it is above the start of
every commit that they can have confirmed. Splits, merges, copies, restarts and later rebuilds keep it, and it is read in the same step as the verdict. A primary lock that the
rebuild brought back is called pending, and then undetermined. No fault was found in `TxnStatus`. Two other calls still gave the verdict:
`client-go`'s `GetTxnStatus`, which was known, and `BatchRollback`, which was not. [Both are fixed](client-go-status-after-rebuild.md).

**Tests.** `TestACommitThatARebuildHasLostIsNotCalledRolledBack` in `internal/lab/checks/safety`, and `TestNoCallerIsToldThatALostCommitWasRolledBack` in
`internal/store/kvapi`, with mutants of the node's mark and of the client's use of it.
