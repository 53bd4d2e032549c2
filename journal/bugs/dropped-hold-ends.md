# dropped-hold-ends: a hold ended though it was never released

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A gateway called `Client.Hold` for a snapshot that it would read for good, and kept no pointer to the result.
The hold ended at Go's next collection. The snapshot's values were deleted, and reads gave `ErrTooOld`.

**Cause.** Every hold had a cleanup, which was meant for transactions that are dropped without `Rollback`.

**Fix.** The cleanup belongs to the transaction. A hold lasts until `Release`, or until its client is closed. To document the
old behaviour would have left a trap that deletes data.

**Cost.** A program that leaks holds now keeps garbage collection back, up to `--max-hold`. A transaction has one cleanup, as before.

**Tests.** `TestAHoldOutlastsItsLastReference` in `client/holds`, and `TestTheHoldOfADroppedTransactionEnds` in `client/txn`.
