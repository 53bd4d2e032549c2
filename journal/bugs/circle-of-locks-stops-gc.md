# circle-of-locks-stops-gc: two locks that named each other as primary key stopped collection for good

**Status:** fixed.

**Found by** a reading of the threat model (KB12), by a model. The test reproduced it.

**How it showed.** A gateway prewrote `a` with the primary key `b`, and `b` with the primary key `a`. No safe point was cleared again.

**Cause.** A node ends a transaction only at a key whose lock names itself, so that nobody can have a secondary lock of a committed transaction rolled back. Here there is none.

**Fix.** The answer about an outcome says if the lock names another key. Below the safe point, the node that has the lock follows up to four such names, and takes the outcome that it finds. If it finds none, it rolls its own lock back. The advice of `gc-held`, to read the key, did not free a lock of `Txn.Lock`, and has gone.

**Cost.** A faulty client's chain of more than four false primary keys may be rolled back in part.

**Test.** `TestLocksThatNameEachOtherHoldUpNoSearch`.
