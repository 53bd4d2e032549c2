# deadlines-stop-busy-key: callers' deadlines stopped a busy key, 3 s at a time

**Status:** fixed.

**Found by** an independent check of the clients, by a model.

**How it showed.** 16 tellers with short deadlines updated one key, on a crowded machine. For 11 to 15 s of 20, no commit was confirmed. 2 of 2 runs. The control passed.

**Cause.** If a caller's context ended during the commit of the primary key, and that commit was never proposed, the lock stayed until it expired.

**Fix.** The client then rolls back the primary key alone, in the background. That is refused if the commit has arrived. Rolling back the other keys too would tear a committed transaction.

**Cost.** A commit that was still on its way may now lose to the rollback. Its caller has been told `ErrUndetermined` either way.

**Test.** `TestACommitThatItsCallerGivesUpLeavesNoPrimaryLock`.
