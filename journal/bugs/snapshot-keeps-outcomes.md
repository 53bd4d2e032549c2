# snapshot-keeps-outcomes: a snapshot of `txnkv` that is moved back can read half a transaction

**Status:** fixed.

**How it showed.** A gateway committed three keys in three ranges and closed its client, which left two of them locked. A reader got one of those at
a new timestamp, and called `SetSnapshotTS` with a timestamp from before the commit. It then read the old value of one key and the new value of
another, 20 times of 20. And a snapshot of the latest version, at the timestamp 2^64 - 1, missed a commit in 25 of 357 second reads,
although another read had seen that commit already. Both clients were wrapped. With a new snapshot for each read, or with TLS, no answer was wrong.
That breaks promises 22, 43 and 44.

**Found by** a tester, who read `client-go` and then tried it on real processes.

**Cause.** With each read, a snapshot sends the transactions whose locks it takes for committed, and those whose locks it passes over.
The first list holds only from the snapshot's timestamp on, but `SetSnapshotTS` clears only the second. For the latest version, the second holds only
at the moment of one read. Without TLS, a storage node believed both lists.

**Fix.** Under TLS a node checks each entry at the transaction's primary key ([false-lock](false-lock.md)). It now does so without TLS too,
for the first list, and for both in a read of the latest version (`takeClaims` in `internal/store/kvapi/outcomes.go`). Until an upgrade is over,
the client is still believed where release 0.1.0 leads the range of the lock or of its primary key.

To check every entry would be simpler. But then no read would get past an undecided transaction in an outage of the coordinator, for no gain in safety.

**Cost.** Without TLS, a read that meets such a lock asks the range of its primary key. If that is another range, it may need the coordinator.
Without an answer, a read that takes the lock for committed is shown it, and its client resolves it. That took 4 s with the coordinator paused,
and 10 s with the primary key's nodes paused.
A read of the latest version that would pass over the lock is refused, until there is an answer or the lock is gone. `client-go` then drops
its route to that range, and needs the coordinator for a new one. No format changes.

**Tests.** `TestASnapshotThatIsMovedBackSeesNoLaterCommit` in `internal/lab/checks/safety`, and `TestWithoutTLSAReadIsNotMisledByAnOldList`
and `TestWithoutTLSAReadIsShownALockWhoseCommitIsNotConfirmed` in `internal/store/kvapi`.

**Second reader.** On real processes the first cases now gave 0 of 20 and 0 of 229, and the second gave 34 of 435 without the fix. But at first a
node refused every read whose list it could not check, which broke promise 51. With the coordinator killed, a snapshot that had met one lock
of a committed transaction failed at its second, in 6 of 6 reads. It was never shown that lock, so it never resolved it. It now is, and 6 of 6 were
served. With one or two of three nodes on 0.1.0, no read was refused, and a snapshot that was moved back read wrongly just where this entry says.
With two nodes of the primary key's range killed, such a read failed after 25 s at first, and now took 15 ms.

Another reader found no fault in that last change, by reading alone: a lock that is shown gives no value, each repeat of the read uses up a claim,
and nothing changes under TLS. Its test fails without it. Both missed that no client resolves a primary lock which a rebuild has brought back. That read
went on for ever, and is mended under [cached-lost-outcome](cached-lost-outcome.md).
