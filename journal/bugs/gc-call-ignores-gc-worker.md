# gc-call-ignores-gc-worker: `DB.GC` ended transactions that a hold named `gc_worker` protected

**Status:** fixed.

**Found by** a model that read the client, and suspected a loss. An independent check of garbage collection, by another model, found it too, with a second hold hidden behind that one.

**How it showed.** On real processes, with such a hold as the lowest, `DB.GC` rolled back a live commit, which got `ErrConflict`. No version was lost: the leader kept the safe point at the hold, as it does whatever the name.

**Cause.** PD's protocol answers with the name `gc_worker` if there is no hold. The client took a real hold of that name, which TiDB's collector sets, for none.

**Fix.** In its answer to this client's question, the leader puts a prefix before a real hold's name. Other callers get PD's answer.

**Not taken.** The hold's time to live cannot tell the two apart, since TiDB's lasts for ever too. A brief hold of the client's own would, but setting one waits for the roll.

**Test.** `TestGCSparesATransactionThatAHoldProtects`, whose hold now has that name.
