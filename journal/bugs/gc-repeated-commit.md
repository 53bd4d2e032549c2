# gc-repeated-commit: a committed transfer was told to run again

**Status:** fixed. What a resolver was told was a bug of its own:
[forgotten-resolver](forgotten-resolver.md).

**How it showed.** The reply to a commit was lost, and the gateway stalled. Meanwhile the primary key was
overwritten, and its old version was collected with client-go's `GC`. The gateway sent the commit again, and
was told "run it again", although the money had moved.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The version of the primary key is the only record of a commit. `lockToCommit` took "no lock and no
version" as proof that the transaction had failed, even below the range's horizon.

**Fix.** If a commit finds neither, and its commit timestamp is below the horizon, the call itself fails with
"the outcome is unknown". client-go reports that as undetermined, and rolls nothing back. At or above the
horizon no version is ever collected, so the old answer is still right there.

A repeated prewrite below the horizon was already refused, and a client that has sent a commit sends no
prewrite. The same question from a resolver is [gc-half-transaction](gc-half-transaction.md). `DeleteRange`
destroys versions too, and is documented as being only for keys that no transaction still uses.

**What failed.** The first patch believed a rollback record. But a resolver that finds no version writes
such a record, also when the version has been collected.

**Second reader.** The same wrong answer was one call away. A client that is told "undetermined" asks with
`GetTxnStatus`, and was told "rolled back". It now gets "the outcome is unknown" (`kvapi/forgotten.go`).
Those who resolve a lock at first still got the old answer, and were known by their habits. That guess has
been replaced: see [forgotten-resolver](forgotten-resolver.md).

A third reading mended `BatchRollback`, which confirmed the rollback of a collected commit. Below the horizon
it now says "the outcome is unknown", unless it has removed one of the transaction's locks. No way was found
to make a lock stay for good.

**Cost.** client-go repeats the call until its back-off is used up, over a minute, before it says
"undetermined". A transaction that really was rolled back, and commits below the horizon, gets the same
answer. If the rollback of its primary gets that answer, client-go leaves its other locks to resolvers.
What a command does to the data is unchanged, so old and new replicas agree.

**Tests.** `TestACommitThatIsRepeatedAfterGCIsNotCalledLost` in `internal/lab/checks/safety`, and
`TestACommitWhoseRecordWasCollectedHasAnUnknownOutcome` in `internal/store/kvapi`.

The second reader added `TestACommitWhoseRecordWasCollectedIsNotCalledRolledBack` and
`TestALockOfAForgottenTransactionCanBeResolved` there, and the third
`TestARollbackOfACollectedCommitIsNotConfirmed`.
