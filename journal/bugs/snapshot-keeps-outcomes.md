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
A committed lock is also resolved by the client, so this can stop only a read of the latest version, until the transaction has ended. No format changes.

**Tests.** `TestASnapshotThatIsMovedBackSeesNoLaterCommit` in `internal/lab/checks/safety`, and `TestWithoutTLSAReadIsNotMisledByAnOldList`
in `internal/store/kvapi`.
