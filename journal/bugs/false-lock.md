# false-lock: a stolen `store` certificate undoes a transaction that has no key in its ranges

**Status:** fixed. `client-go` is refused by default, and [package `client/txn`](../transaction-client.md) caches no outcome.

**Tests now.** `txntest.TestAFalseLockMisleadsOnlyItsAuthor` and `txntest.TestUnderTLSAGatewayIsToldOfNoStorageNode`.

The rest of this entry describes release 0.1.1, in which the bug was open for `GetTxnStatus` of the misled client, which no node sees. It is mended for stored data and for reads,
and for a caller that asks with `stockclient.TxnStatus`.

**How it showed.** On real processes, with `client-go`, in which one reply was replaced as a thief that leads a range could.
A transaction had committed its primary key, and its other key was still locked. A read in a third range was answered with that
lock, but with a key of the third range as its primary. The client found no commit there, and had the honest node roll the lock
back. The confirmed write was lost. Without the false reply, it was not.

**Found by** a second reader of [thief-decides-transaction](thief-decides-transaction.md).

**Cause.** `client-go` does not check that a lock is on a key that it asked for. A `ResolveLock` names no primary key, so the node
cannot see that the client has asked the wrong one. The thief needs a locked key's range and the transaction's start timestamp, which
it sees if the transaction reads from it, and can otherwise guess. By reading, it can have a lock committed in the same way.

The client also caches the false outcome, and its reads then tell honest nodes to pass over that transaction's locks, or to take them
for committed. Such a read was wrong, and a write that was based on it would have replaced the confirmed one.

**Fix.** Under TLS, a node takes neither a `ResolveLock` nor those lists on trust. For each transaction whose lock it really has, it
asks the leader of the range of that lock's own primary key, and acts on the answer (`internal/store/kvapi/outcomes.go`). The question
only reads. If there is no answer in 5 s, or the transaction is undecided and could still commit before the read, the client is told to
try again. `Commit` and `BatchRollback` are not checked: `client-go` sends them only for its own transaction.

**What failed.** Checking `ResolveLock` alone was built and run. The write survived, but the misled client still read the key as absent.

**What is left.** `client-go` answers `GetTxnStatus` from its cache, without a request, so no change to a node can correct it. Ask about
an undetermined commit with `stockclient.TxnStatus`, which an audit of the open bugs added. It bypasses that cache, and so costs a request each time.

**Second reader, of `TxnStatus`.** By `client-go`'s source, a new resolver shares only the client's routes, connections and oracle, and starts no
goroutine. So its answer is as good as the route: without `WrapTxn` a thief can still [attract the question](planted-route.md). Its comment now says
so, and that a transaction whose lock lives has no outcome yet. It was not run against a thief on real processes.

A guard that refuses a lock on a key that was not asked for would pass the marked test, and mend nothing. The thief can name its own key, as it does in
`TestAFalseLockDoesNotChangeWhatTxnStatusSays` in `internal/store/kvapi`.

**Cost.** All of it is under TLS only. A commit asks no question.

- A `ResolveLock` takes one more read. A read that gets past a lock is served at least twice. Unless the primary key is in the same
  range, each also takes up to two calls to the coordinator and a question to another node, for each transaction.
- With five nodes on a crowded machine, `GC` of 2,000 abandoned transactions took 1.3 to 1.6 times as long, in three pairs of runs.
  Contended transfers ran at 0.67, 1.19 and 1.70 times their former rate, so the noise hid their cost. The load also kept its total, and
  `GC` left no lock, with nodes killed in turn, and with three nodes of 0.1.0.
- While a node cannot reach the coordinator, those requests fail, even in the 40 s for which it serves others. So do they while it
  cannot reach the primary's leader, though the client can.
- A thief can now ask when a transaction committed at any key, if it guesses the start timestamp. It learns no value.
- There is a new kind of question, and no stored format changes. If 0.1.0 leads either range, the client is believed as before.
- The limit of 16 questions under way is now for each node that is asked, so that a silent one holds up no other's.

**Tests.** On real processes, `TestAFalseLockUndoesNoCommitInOtherRanges` and `TestAFalseLockHidesNoCommitInOtherRanges` in
`internal/lab/checks/safety`. `TestAFalseLockMakesNoClientDenyACommit` there is marked as expected to fail. In `internal/store/kvapi`,
`TestALockIsResolvedOnlyAsItsOwnPrimaryKeySays`, `TestAReadGetsPastALockOnlyAsItsOwnPrimaryKeySays` and
`TestABatchOfResolutionsSettlesWhatIsConfirmed`.

**Second reader.** No wrong answer was found, and the fix is better than the bug. It left a client stuck after `range recover`, which is now fixed:
[cached-lost-outcome](cached-lost-outcome.md). Pushed commits, deposed leaders, absent primary keys, `DeleteRange` and `GC` were
checked by reading. Two minutes of torture under TLS, with `restore`, `recover` and dead nodes, showed no violation. 64 workers on 100
accounts kept their total while the coordinator's leader was paused and then killed, and a node died. They made 766 transfers, and 660
with the check switched off. Without faults it was 302 and 312, with about one new connection for every two transfers. That was on
crowded cores, at 30 transfers a second, so the cost of those connections at a high rate is unknown. They are now [used again](../leads.md).
