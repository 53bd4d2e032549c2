# status-at-other-key: `TxnStatus` called a committed payment rolled back, at a key that it had only read

**Status:** fixed.

**Found by** an independent check of the clients, by a model. The call's comment had admitted it.

**How it showed.** The answer was "rolled back", with no error, at a key that was only read, and at the empty key, which `Txn.Primary` gives before the first write.

**Cause.** The call took any key for the primary. If that had no trace of the transaction, the node wrote a rollback record there, as for a lost prewrite.

**Fix.** No node can tell a wrong key from a lost prewrite, so the request must. `Txn.ID` gives one text with the timestamp, the primary key and a checksum. `Commit` fails if the transaction has gained
a key since. Only `DB.StatusOf`, which takes an ID, rolls a transaction back for lack of a trace. `TxnStatus` no longer asks for that. It answers from the lock, the commit or the rollback that it finds, and
otherwise gives `ErrUndetermined`.

A secondary key could mislead too: after a rebuild had lost the primary's commit, a reader rolled its lock back, and its range knew of no rebuild. Such a rollback record now has a mark, which older releases ignore, and is no verdict.

| option, weighed on paper | why not |
|---|---|
| `Txn.Primary` returns the token, and the call stays | Programs use that result as a key. One that read it, to settle a payment, would find nothing and pay again. |
| Remove `TxnStatus` | Its documented use, after `ErrUndetermined`, is sound. Gateways may also hold such pairs from before their upgrade. |
| Search all ranges for the transaction | It could still commit after the search. |

**Cost.** A gateway that asks about a transaction which may never have sent a prewrite must move to `StatusOf`. Rollback records that an older client or node wrote are believed as before.

**Tests.** In `internal/store/kvapi`: `TestNoQuestionCallsACommittedTransactionRolledBack`, `TestAnIDSettlesATransactionThatHasLockedNothing`,
`TestATransactionThatHasOutgrownItsIDDoesNotCommit` and `TestASecondaryKeyGivesNoVerdictOnALostCommit`.
