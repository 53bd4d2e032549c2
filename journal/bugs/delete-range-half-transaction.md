# delete-range-half-transaction: a DeleteRange lost acknowledged writes outside its span

**Status:** fixed.

**How it showed.** A program committed an audit row and a balance in two ranges, was told of success, and
ended. Five seconds later an admin purged the audit rows with `DeleteRange` of `txnkv`. Of 20 such balances,
20 were gone, and none without the purge. No server had failed.

**Found by** a tester, on real processes.

**Cause.** `client-go` commits all but the primary key in the background, so a program that ends leaves
locks. The primary's version is the only record of the commit, and the deletion erased it. The next reader
then rolled the lock back. This is [gc-half-transaction](gc-half-transaction.md) by another way.

**Fix.** A DeleteRange leaves each version as one of type `Lock`, with no value. Reads pass over those,
resolvers find the commit in them, and GC collects them once no lock can depend on them
(`internal/store/mvcc/deleterange.go`).

That is a new command in a range's log, number 15. Number 14 is still applied as before. A node tells its
peers which commands it knows, and a leader refuses one that a peer is known to lack.

**What failed.** These were considered, and not built. A flag in the old command would make replicas of two
releases differ. A search for locks before each deletion would read the whole cluster.

**Second reader.** The first case now loses 0 of 20. A sibling was found on real processes, and mended. A
DeleteRange destroyed the lock of a committed transaction, and a copy of its prewrite that came 5 s late
brought the deleted value back. Command 15 now leaves a rollback record for each lock
(`TestALatePrewriteDoesNotBringBackALockThatADeleteRangeDestroyed`). In a rolling upgrade no node stopped, and
an upgraded leader refused the request. But a leader that still runs 0.1.0 serves it in the old way, and lost
the balance. So run none until the upgrade is over.

**Cost.** The keys of a deleted span, though not their values, take space until a GC safe point passes them,
and scans step over them until then. A transaction that began before a deleted version's commit now conflicts
with it. During an upgrade from 0.1.0 this request is refused, and
[it stands in the way of rolling back](../../docs/upgrading.md).

**Tests.** `TestDeletingAPrimaryKeysSpanLosesNoWriteOutsideIt` in `internal/lab/checks/safety`,
`TestOnlyTheOldDeleteRangeInALogErasesCommits` in `internal/store/mvcc`, and
`TestNoCommandIsProposedThatWouldStopAnOlderPeer` in `internal/store`. Three tests
[were changed](../replaced-tests.md).
