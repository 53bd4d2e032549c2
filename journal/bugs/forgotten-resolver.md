# forgotten-resolver: a resolver is told that a collected commit was rolled back

**Status:** open.

**How it showed.** A transaction committed, and its primary's version was overwritten and collected.
`CheckTxnStatus`, asked as a resolver of locks asks it, then answered "rolled back". No data is harmed,
since such a transaction has no lock left. But an application that imitates a resolver gets that answer.
So does `GetTxnStatus` after a stalled resolver has asked about the same transaction.

**Found by** a second reader of gc-repeated-commit.

**Cause.** Below the GC safe point, the primary's range cannot tell a collected commit from a transaction
that never committed ([gc-repeated-commit](gc-repeated-commit.md)). The second kind can still have a lock
in another range, which only the answer "rolled back" removes. The request names no lock, so the two kinds
of question are the same bytes (`internal/store/kvapi/forgotten.go`).

**What failed.** Answering "the outcome is unknown" to every such question was built and run. A lock of a
transaction that never committed could then not be resolved, so its key could not be read, and
`TestALockOfAForgottenTransactionCanBeResolved` failed. Such a lock would also hold up all collection.

**What may fix it.** If no lock could exist below a cleared safe point, every such question could be
refused. Each range would have to refuse older prewrites from its search on, under any later leader. That
takes a write to every range's log for each safe point, and a command that 0.1.0 does not know.

**Tests.** `TestAStalledResolverIsNotToldThatACollectedCommitWasRolledBack` in
`internal/store/kvapi/forgotten_test.go` is marked as expected to fail.
