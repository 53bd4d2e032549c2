# gc-call-ends-transaction-at-safe-point: `DB.GC` rolls back a live transaction that began exactly at the safe point

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action. `GC` is given the start of the oldest running transaction, which is the natural choice. That transaction is committing.

**How it showed.** Its `Commit` failed with `ErrConflict`, "has lost its lock". Nobody else wrote. With a safe point one lower, it committed. The script uses an interceptor only to pick the moment. 2 of 2 runs; control passed.

**Cause.** client/txn/gc.go, `clearLocks`; read. It sends `MaxVersion: safePoint`, which `mvcc.scanLock` takes as inclusive. Its own guard uses `<=` too. It then ends every lock that it was shown, live or not. The nodes' own search rightly uses `<`.

**A fix, not yet tried.** End only transactions that began below the safe point. Mind a safe point of 0. Do not change the meaning of `MaxVersion` at the node, since that is TiKV's protocol. By reading, `GC` also ends live transactions above a service's hold, which the safe point will not pass.

**Test.** `TestGCCallEndsTransactionAtSafePoint`, which is marked as expected to fail.
