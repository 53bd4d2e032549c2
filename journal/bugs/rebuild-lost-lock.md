# rebuild-lost-lock: half of a transfer commits after `range recover` has ended

**Status:** fixed.

**How it showed.** A transfer prewrote two keys. The secondary key's range then lost the two disks that had the lock, and was rebuilt from
the third. After the command had ended, the primary key committed in a range that had lost nothing. Balances of 100 and 100 became 100 and 110.
The lost write lay in the rebuilt span, but the money appeared after any audit that the operator had made.

**Cause.** The fix of [rebuild-revives-transaction](rebuild-revives-transaction.md) stopped old transactions only in the rebuilt ranges. The
documents admitted that one with its primary key elsewhere "may be half done".

**Fix.** Once the lost nodes' leases have ended, the coordinator takes a timestamp and logs it. Every live node stores it before any range is made,
and a new node gets it when it registers. A leader turns back the commit of a transaction that began below it, reads whether one of the keys has
the primary lock, rolls that back, and only then proposes the commit. So the client gets the usual error for a lost lock, while a repeated commit,
and the secondary keys of a committed transaction, succeed. The log's entries are unchanged, so this works at format level 1, once every process is new.

**Options that were weighed on paper.**

| option | why not |
|---|---|
| Judge the commit when it is applied | Replicas learn the time at different moments, so the entry would have to carry it, which needs the new level. |
| Look for the lock in the leader's applied state, inside the loop | That state can lag behind a prewrite that an earlier leader acknowledged. |
| Believe the commit request's `primary_key` | A direct caller need not set it. |
| Roll back all old primary locks during the rebuild | It searches every range of the cluster. |
| Use the oracle's ceiling as the time | It is 3 s ahead, so every transaction would fail for that long. |
| Let nodes tell a restored coordinator the time | A stolen `store` certificate could then end all transactions, again and again. A later generation logs its own clock once instead. |

**Cost.** Each rebuild fails the transactions that are under way, once. An ordinary commit pays one comparison.

**Tests.** `TestNoTransactionCommitsWhoseLockARebuildHasLost` in `internal/lab/checks/safety`, `TestNoPrimaryKeyCommitsAcrossARebuildElsewhere` and
`TestANodeThatJoinsAfterARebuildKnowsItsTime` in `internal/store`, with four mutants, and `TestANewNodeIsToldTheTimeOfTheLastRebuild` in
`internal/placement`. The model is `spec/rebuild-time.pml`.
