# client-go-status-after-rebuild: `client-go` was told that a lost commit was rolled back

**Status:** fixed.

**How it showed.** This was left of [status-after-rebuild](status-after-rebuild.md). After a `range recover` from a survivor that had missed a primary key's commit,
`GetTxnStatus` said "rolled back", though other ranges may have kept their half of the transaction. A `BatchRollback` of that key was confirmed, too.

**Cause.** We believed that this call sends the same request as a reader that must remove a lock, and so gave both the verdict. That was only half true.
A reader or writer first asks without `rollback_if_not_exist`, and sets it only after the answer "not found". `GetTxnStatus` always sets it. So does the collector, but with the
highest timestamp as the current one.

**Fix.** For a transaction from before the rebuild, the range no longer answers "not found". It writes the rollback at once, since it would refuse the prewrite anyway. So the
questions differ. `GetTxnStatus` and `BatchRollback` get the error "the outcome is unknown". Whoever has met a lock gets the verdict, marked with an action that `client-go` does not know.
It then removes the lock, but neither calls that status rolled back nor caches it, so a later `GetTxnStatus` asks again (`kvapi/lostcommits.go`).

| option, weighed on paper | why not |
|---|---|
| Refuse every question, and let the lock's node remove it | That node must know which locks precede a rebuild elsewhere, and its time can be below the range's watermark. Each reader that had waited through the outage would fail. |
| Give readers the plain verdict | `client-go` caches it, and answers `GetTxnStatus` from that cache. |
| Only mark the verdict | `IsRolledBack` is then false, but so is `IsCommitted`, with no error. A caller that tests only the second would pay again. |

**Cost.** A reader that was told "not found" before the range was lost, and asks its second question after the rebuild, fails once. A reader repeats its read without a pause until its
own `ResolveLock` has been applied. Nodes of release 0.1.1 still give the plain verdict.

**Tests.** `TestClientGoIsNotToldThatALostCommitWasRolledBack` in `internal/lab/checks/safety`. In `internal/store/kvapi`, `TestNoCallerIsToldThatALostCommitWasRolledBack` and
`TestEveryClientGetsPastTheLocksOfALostCommit`, with seven mutants.
