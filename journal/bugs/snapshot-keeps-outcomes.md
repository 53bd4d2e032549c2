# snapshot-keeps-outcomes: a snapshot of `txnkv` that is moved back can read half a transaction

**Status:** open without TLS. With TLS it does not happen.

**How it showed.** A gateway committed three keys in three ranges and closed its client, which left two of them locked. A reader got one of those at
a new timestamp, and called `SetSnapshotTS` with a timestamp from before the commit. It then read the old value of one key and the new value of
another, 20 times of 20. And a snapshot of the latest version, at the timestamp 2^64 - 1, missed a commit in 25 of 357 second reads,
although another read had seen that commit already. Both clients were wrapped. With a new snapshot for each read, or with TLS, no answer was wrong.
That breaks promises 22, 43 and 44.

**Found by** a tester, who read `client-go` and then tried it on real processes.

**Cause.** With each read, a snapshot sends the transactions whose locks it takes for committed, and those whose locks it passes over.
The first list holds only from the snapshot's timestamp on, but `SetSnapshotTS` clears only the second. For the latest version, the second holds only
at the moment of one read. Without TLS, a storage node believes both lists.

**What may fix it.** Under TLS a node checks each entry at the transaction's primary key ([false-lock](false-lock.md)). `takeClaims` in
`internal/store/kvapi/outcomes.go` could do so without TLS too, at least for the first list and for reads of the latest version.
Each read that meets such a lock would then wait for the primary key's range.

**Tests.** `TestASnapshotThatIsMovedBackSeesNoLaterCommit` in `internal/lab/checks/safety` is marked as expected to fail.
