# forgotten-resolver: a resolver is told that a collected commit was rolled back

**Status:** fixed.

**How it showed.** A transaction committed, and its primary's version was overwritten and collected.
`CheckTxnStatus`, asked as a resolver of locks asks it, then answered "rolled back". No data was harmed,
since such a transaction has no lock left. But an application that imitated a resolver got that answer.
So did `GetTxnStatus` after a stalled resolver had asked about the same transaction.

**Found by** a second reader of gc-repeated-commit.

**Cause.** Below the GC safe point, the primary's range cannot tell a collected commit from a transaction
that never committed ([gc-repeated-commit](gc-repeated-commit.md)). The second kind can still have a lock
in another range, which only the answer "rolled back" removed. The request names no lock, so the two kinds
of question are the same bytes.

**Fix.** No client is told "rolled back" about such a transaction any more, and the table that guessed who
was asking is gone. The node that has the lock resolves it instead (`internal/store/kvapi/latelocks.go`).
Before it shows a client a lock from below the safe point, it asks the leader of the primary's range whether
the transaction is forgotten. If so, it rolls the lock back, and serves the request again. That is right if
the lock is still there, and does nothing if it is not. A lock that is 10 minutes old is treated in the same
way, because a restore can take the safe point back.

**What failed.** Answering "the outcome is unknown", and nothing else, was built and run. A lock of a
transaction that never committed could then not be resolved, so its key could not be read.

Refusing older prewrites in every range, before a safe point is cleared, was considered. It takes a write to
every range for each safe point. It would also leave locks for ever that came in another way: from release
0.1.0, under PD, or from a replica that `range recover` has kept.

**Cost.** A request that meets such an old lock first makes two calls to the coordinator and one to another
node, and waits up to 2 s for them. If they fail, and the transaction is forgotten, that request fails with
"the outcome is unknown", and the next one tries again. So does the request of a stalled resolver. Links
between nodes have a new kind of connection, on which release 0.1.0 hangs up. No stored format changes. During
an upgrade, a lock on an old leader whose transaction a new leader has forgotten stays until its own leader is
new, and an old leader of the primary still gives the wrong answer.

**Tests.** `TestAStalledResolverIsNotToldThatACollectedCommitWasRolledBack` and
`TestALockOfAForgottenTransactionCanBeResolved` in `internal/store/kvapi`, and on real processes
`TestLateLocksAreRemovedAlthoughNoResolverIsToldOfARollback` in `internal/lab/checks/safety`.

**Second reader.** No rollback of a committed transaction was found. On six real nodes with 247 ranges, about
2,700 transactions were left half finished, prewritten late or prewritten again, while the safe point followed
a few seconds behind the present. One run had TLS, kills, reboots and pauses, and the other a rolling upgrade
from 0.1.0. Every commit was whole, and all 311 late locks were removed. One read failed with "the outcome is
unknown" in the first run, and 37 reads and 5 calls of `GC` in the second, as **Cost** allows.
