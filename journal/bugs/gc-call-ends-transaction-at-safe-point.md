# gc-call-ends-transaction-at-safe-point: `DB.GC` rolls back a live transaction that began exactly at the safe point

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action. `GC` is given the start of the oldest running transaction, which is the natural choice. That transaction is committing.

**How it showed.** Its `Commit` failed with `ErrConflict`, "has lost its lock". Nobody else wrote. With a safe point one lower, it committed. The script uses an interceptor only to pick the moment. 2 of 2 runs; control passed.

**Cause.** client/txn/gc.go, `clearLocks`; read. It sends `MaxVersion: safePoint`, which `mvcc.scanLock` takes as inclusive. Its own guard uses `<=` too. It then ends every lock that it was shown, live or not. The nodes' own search rightly uses `<`.

**Fix.** `clearLocks` asks for, and accepts, only locks below the safe point. With a safe point of 0 it searches for none.

**Left as it is.** `GC` still ends the transactions below its argument if a service's hold keeps the safe point lower. Its comment promises just that.

**Cost.** None.

**Test.** `TestGCSparesATransactionThatBeganAtTheSafePoint`.
