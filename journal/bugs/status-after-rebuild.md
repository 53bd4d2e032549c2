# status-after-rebuild: a lost commit was called rolled back

**Status:** fixed.

**How it showed.** A second reading ran `range recover` from a survivor that had missed the commits of some primary keys. Their other keys, in
healthy ranges, showed the payments. `txn.DB.TxnStatus` said "rolled back", so a gateway would have paid those keys again.

**Cause.** A commit that spans a rebuild was already told that its outcome is unknown. The question about an outcome was overlooked.

**Fix.** The range marks such a verdict with an action of its own, and `TxnStatus` returns `ErrUndetermined`. A reader still takes the verdict, and removes the locks.

**What is left.** `client-go`'s `GetTxnStatus` sends the same request as its readers, which need a verdict. [The manual](../../docs/recovery.md#ranges-that-have-lost-a-majority) says so.

**Test.** `TestACommitThatARebuildHasLostIsNotCalledRolledBack` in `internal/lab/checks/safety`. The safeguard has no mutant.
