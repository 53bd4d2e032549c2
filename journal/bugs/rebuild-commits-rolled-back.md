# rebuild-commits-rolled-back: after `range recover`, `StatusOf` called a rolled-back payment committed

**Status:** fixed.

**Found by** an independent check of the promises, by a model.

**How it showed.** A range's leader was cut off, logged the commit of a primary key, and crashed. The other replicas rolled the payment back, and then lost their disks.
After a rebuild from the old leader, `StatusOf` said "committed", although the payee had got nothing. 2 of 2 runs. The control passed.

**Cause.** A rebuild replays the survivor's whole log, since it cannot tell which entries were committed. `checkTxnStatus` doubted only the rollbacks from before a rebuild.
This is the mirror of [status-after-rebuild](status-after-rebuild.md).

**Fix.** A replay writes a rollback record beside each primary key that it commits. That is no new format, and it follows splits, merges and copies. A commit with such a record is
reported as unknown. Locks are still resolved by it.

**A failed try.** Doubting every commit from before a rebuild. `TestACommitThatARebuildHasLostIsNotCalledRolledBack` rightly demands a verdict for one that the survivor had applied.

**Cost.** A sound commit is also unknown if the survivor had not applied it, or once collection has passed its start. An admitted `client-go` that has resolved a lock by a commit
caches it, and then does not ask again.

**Test.** `TestNoCallerIsToldThatARevivedCommitHolds`.
