# cached-lost-outcome: after `range recover`, a client stays stuck at a lock whose outcome it had cached

**Status:** fixed.

**How it showed.** A client had learnt that a transaction was committed, and one of its keys was still locked. The range of the
primary key then lost the commit. Under TLS, that client could not write the locked key in 10 s. Without TLS it could at once.
Stock clients are promised to need no restart. This was staged with `client-go` against the stand-in cluster, and later on real
processes with `range recover`, where a read stayed stuck until the test gave up. No answer was wrong.

**Found by** the second reader of [false-lock](false-lock.md), whose fix caused it. It is not in 0.1.0.

**Cause.** `client-go` caches an outcome, and does not ask the primary key again. The node no longer takes its word, finds the
transaction undecided, and refuses. Only a client's `CheckTxnStatus` would decide it.

**Fix.** A node that refuses a request because of an expired lock asks the range of that lock's primary key to end the transaction, as
any other client would (`kvapi/abandoned.go`). That range goes by its own records and the oracle's time. It rolls back only if the
primary lock has expired, or if there is none, no commit either, and the transaction is over 3 s old. It never touches a secondary lock
that is passed off as a primary. The client's next try then finds the transaction rolled back. Its word still counts for nothing.

**Second reader.** By reading, a question that names a secondary key, a committed transaction or a renewed lock undoes nothing, since
each is judged again at apply. Transfers under TLS kept their total through a killed node and outages that let locks expire. A thief's
questions with keys of 1 MB did no harm. Nothing was found.

**Cost.** There is a new kind of question. A stolen `store` certificate can use it to write rollback records to any range, at up to 20
a second on each node. That fails a transaction which is over 3 s old and has yet to lock a key, if the thief knows its start timestamp
and that key. It could already have a client do both, by showing it a false lock. The client that had cached the commit still
reports it from `GetTxnStatus`, as it did in 0.1.0.

**A second case, without TLS.** A tester saw a batch read of thousands of keys time out twice after a rebuild under load. A second reader traced that to the fix of
[snapshot-keeps-outcomes](snapshot-keeps-outcomes.md), which shows a read the lock whose commit is not confirmed, so that its client resolves it. But a survivor that lagged
brings back the primary key's own lock, and `client-go` sends no `ResolveLock` for that one. A client that had cached the commit asked again without a pause,
until another client read the key. On real processes two reads in a row timed out, and none did for a client that had not learnt of the commit. No answer was wrong.
A primary lock is now treated as under TLS (`checkClaims` in `kvapi/outcomes.go`), and the same reads were then answered.
Another reader found no fault in that mend, and saw its test fail without it. The node has no async commit, so only a rebuild lets an honest client know of a commit whose
primary lock is still there. That lock is ended only once it has expired, by the `CheckTxnStatus` that any other client would send. Until then the read may be refused.

**Tests.** `TestAClientReadsAPrimaryKeyWhoseCommitIsLost`, which fails without that mend,
`TestAClientOutlivesALostCommitUnderTLS`, its control `TestAClientOutlivesALostCommitWithoutTLS`, and
`TestOnlyAnAbandonedTransactionIsEndedForAnotherNode` in `internal/store/kvapi`. On real processes,
`TestAClientOutlivesACommitThatRangeRecoverHasLost` in `internal/lab/checks/safety`.
