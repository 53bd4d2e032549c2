# thief-decides-transaction: a stolen `store` certificate undoes a commit in a range that is not its own

**Status:** fixed. `client-go` is refused by default, and [package `client/txn`](../transaction-client.md) confirms a commit under TLS only once every key is committed.
That a transaction with a key at the thief is not atomic is [in the threat model](../../docs/threat-model.md).

**Tests now.** `safety.TestAThiefCannotUndoAConfirmedWriteInARangeThatItHasNoReplicaOf` and `txntest.TestUnderTLSAGatewayIsToldOfNoStorageNode`.

The rest of this entry describes release 0.1.1, in which the bug was open. No server can fix it while a range believes its leader. A fix of a part, in the client, was built and not kept. It could still be finished.

**How it showed.** On real processes. A transaction's primary key was in a range of the thief's, and its other key in a range
of which the thief had no replica. The primary was committed. The thief then sent the honest replicas of its range an empty
copy. A reader met the other key's lock, found no commit at the primary, and rolled the lock back. The confirmed write was lost.

**Found by** a second reader, who [tried the threat model](../runs/threat-model.md). That said that such a thief changes only the
ranges that it has a replica of.

**Cause.** The record at the primary key is the only place where a transaction's outcome is kept. Whoever can corrupt that range
can so commit or roll back the locks that the transaction still has anywhere. It cannot choose their values, or touch a key that
has no such lock. A node that [asks about an old lock](forgotten-resolver.md) takes the same leader's word.

By reading, that question also tells the thief a little about any range: whether a key that it names has a lock or a version from
a start timestamp that it names, and since [false-lock](false-lock.md) also when that was committed. The answering node cannot know that the asker has no such lock.

**Why no server can fix it.** Take a second history, in which the client died before it committed, and the thief did nothing. The
other key's range holds the same bytes in both. The thief can give the primary's honest replicas the bytes of the second, since
Raft lets a leader replace their state. The lock must be rolled back in the second, so it is in the first. Asking a majority of
the replicas changes nothing, and was not built. It would take replication that tolerates a liar, or a client that confirms a
commit only once it has committed every key, which `client-go` does not do.

**What was tried.** Package `stockclient` could be that client, which would keep confirmed writes but not atomicity. In a prototype of
about 140 lines, `WrapTxn` noted each transaction's prewritten keys. Once the primary was committed, it committed the other keys itself before
it passed that reply on, and failed the call if it could not. Each case was run on real processes, once for each version named.

| case | today | the prototype |
|---|---|---|
| The thief acts after the commit has returned. | The confirmed write is lost. | It is kept. |
| The thief acts between the primary's commit and the other key's. | Not run. | The first version said "run it again". The second said "undetermined", at the caller's deadline of 70 s. |
| No thief, but the calls to commit the other key fail. | Confirmed in 43 ms. | "Undetermined" at that deadline, though it had committed (first version). |
| No fault, and 20,000 keys of 1 KB. | Confirmed in 1 s. | The first version said "undetermined" after 87 s. The second sent smaller batches, and confirmed in 15 s on busier cores. |

So the idea works, but the prototype was not fit to ship. It says "undetermined" by failing the primary's call, so `client-go` sends
that commit again and again, 22 times in the second case, and by reading blames a node that is well. It never frees the keys of a transaction that ends
undetermined. Every guarded commit would pay a round of writes, and wait for all its ranges, also without TLS, where it gains nothing. And three tests in
`internal/lab/checks/safety/gc_test.go` failed in their set-up, which needs a confirmed commit that has left a lock. They would need an unguarded client.
None of this is shown to be beyond repair. There was no time to mend it and put so wide a change through the fault tests.

**Tests.** `TestAThiefCannotUndoACommitInARangeThatItHasNoReplicaOf` in `internal/lab/checks/safety` is marked as expected to fail.
`TestACommitIsFinishedBesideAThiefThatDoesNothing` is its control.

**Second reader.** The argument holds. A thief that leads can even confirm the primary's commit without telling any honest replica.
A client that commits every key first would keep confirmed writes, but a transaction could still take effect by half. The thief also
chooses the commit timestamp. The threat model was still too narrow: see [false-lock](false-lock.md), which this argument does not cover.
