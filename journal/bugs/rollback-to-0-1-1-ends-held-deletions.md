# rollback-to-0-1-1-ends-held-deletions: a rollback to 0.1.1 deletes replicas that a restore had promised to keep

**Status:** fixed. That is true only of the gap in the manual: the released 0.1.1 cannot be changed, and still deletes them.

**Found by** an independent check of the operator's tools, by a model, at commit 6cece6d9.

**How it showed.** A cluster that was not finalized was restored, and then rolled back to 0.1.1 before `resume --deletions`.
A range that had five replicas, by a rule that the backup lacked, was cut to three. Without the rollback, five stayed. No confirmed write was lost.

**Cause.** 0.1.1 ignores the record `deletions-held`. By reading, it would also let a client raise the safe point past a lost hold.
The manual warned of this only for a rollback to 0.2.0-dev.

**Change.** [Step 5 of the upgrade from 0.1.1](../../docs/upgrading.md#from-011) now says to check the rules and the holds before a rollback.

**Test.** None, since no program has changed.
