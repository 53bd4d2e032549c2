# stock-old-timestamp: PD's client can return an old timestamp, or 0

**Status:** fixed. `client-go` is refused by default, and [package `client/txn`](../transaction-client.md) takes its timestamps from our own client.
A bare `GetTS` of PD's client is that project's bug, and is [an assumption](../../docs/promises.md#what-cannot-be-detected).

**Tests now.** `txntest.TestClientGoIsRefusedByDefault`, `txntest.TestCallsThatEndEarlySpoilNoLaterOne`, and for PD's client
`drill.TestWrappedTimestampsRiseWhenCallsHaveDeadlines`.

The rest of this entry describes release 0.1.1, in which the bug was fixed in part. A wrapped client is safe. With a client that is not wrapped, an old commit timestamp is
refused if it would change a snapshot. An old start timestamp, and `GetTS` itself, are open.

**How it showed.** Sixteen callers gave `GetTS` deadlines of up to 300 µs. Later calls returned 0, or a
timestamp below one that the same caller had already had, with no error. With old commit timestamps handed to `client-go`,
on real processes, eight workers' transfers among 20 accounts changed the total in 40 s.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** If a call's context ends just after its request was queued, PD's client puts the request back in its
pool while it is still in the queue (tikv/pd 11274). Every answer that the server sends is right. The lab had a
wrapper, which users could not import, and which left out the asynchronous calls.

**Fix.** Package `stockclient` wraps every timestamp call of both clients, and the lab and the documents use it.
For other clients, a node raises a primary lock's `min_commit_ts` above every read that has missed it, so an old
commit timestamp is refused and taken again. `kvapi/readmarks.go` covers earlier reads, reads while the prewrite
is in the log, and those of an earlier leader. One highest timestamp stands for all of a node's ranges.

A read can also miss the lock of a key outside the primary's request. Before a node acknowledges such a prewrite, it
passes any later read of those keys on to the leader of the primary's range (`kvapi/secondaries.go`). That one treats it as
a read of the primary key, which also covers a lock that is still to come. It raises no secondary lock, and takes no
timestamp above the oracle's, so a thief cannot hide a lock or push commits into the future. Reads are remembered by a hash
of the key, and scans by range. The same transfers then kept their total, also with a node killed or cut off.

**What may fix it.** For the start timestamp, only a newer client. An old timestamp is one that the oracle did
issue, and a request carries nothing that says when it was asked for. So a read with it is, byte for byte, the
read of a correct client that was slow, or that reads an earlier snapshot on purpose. A server that refused one
would refuse both. `GetTS` alone involves no storage node at all.

**What was rejected.** Raising a secondary lock's own `min_commit_ts` would be worse: the commit goes ahead, and readers
then pass over a lock that they must see. The primary could refuse the first commit of *every* transaction, since a prewrite
does not say whether there are other keys. That doubles each commit, and `client-go` does not repeat its checks of the schema
and of an upper bound for the second timestamp.

**Second reader.** Repeated and regrouped prewrites hide no lock from a reader. Prewrites went on for 35 s
with every member dead. But a node may take its timestamp up to 1 s after it takes keys over, so an outage
that begins in that second stops primary prewrites there. One defect was mended: after a restore to an
earlier time, a read from before it could keep all of a node's commits refused until the oracle had caught
up (`TestAReadFromBeforeARestoreHoldsUpNoCommit`).

Another read the passing on of reads, on six real nodes. Half of the commits were given old timestamps, beside scans that
checked the total and read twice. No snapshot changed under TLS through splits, merges, a killed node, a frozen leader of the
coordinator and its outage, and transactions of 60,000 keys committed beside scans. A wrapped client's transfers went on through
an upgrade from 0.1.0. A thief's flood of questions of 1 MB left a node under 300 MB. One defect was mended in part: with the nodes
cut off from the coordinator, contended transfers stalled for seconds and lost their locks, where they had run at their full rate.
A node now falls back on the leader that was last named for the primary's range, of which it keeps 1,024
(`TestAReadIsPassedOnByANodeThatHasLostTheCoordinator`). Under TLS they can still stall at [a lock](false-lock.md). PD was not tried.
Questions about stalled ranges can [hold up those about their leader's other ranges](questions-behind-stall.md).
By reading, each question to a node of 0.1.0 still costs a connection and a handshake.

**Cost.** Each transactional read takes a mutex, and compares its keys with the open prewrites. A prewrite takes
a second log entry if a later snapshot read its keys meanwhile. After a change of leader, a split or a merge, a
node needs one timestamp before it acknowledges a primary's prewrite there, so one that cannot reach the
coordinator refuses those. It does the same after a read that is over 5 s ahead of the oracle. No format
changes: the commands are ones that old replicas know. The wrapper takes a goroutine for each call, with which
the benchmark's gateways [could not reach the peak rate](../runs/cost-of-0.1.1.md).

Passing reads on costs all clients, wrapped or not, but only where a later snapshot has read a secondary key or scanned its range.
A transaction that began before a node last took over any range may count as read too.

- Such a prewrite waits for one question, a timestamp, a read, and often a log entry. If its node has no replica of the primary's
  range, it also makes two calls to the coordinator. Contended transfers ran at 0.70 to 0.97 times their
  former rate, in seven pairs of runs on a crowded machine.
- While its node cannot reach the primary's leader, or needs the coordinator and cannot reach that, the client is told to try again.
  It needs the coordinator unless it has a replica of that range, or recalls the present leader.
  With two of five nodes cut apart for 25 s, one transfer of 1,300 lost its lock meanwhile and had to be run again.
- There is a new kind of question. If 0.1.0 leads either range, the old commit timestamp is accepted as before.
- A stolen `store` certificate can keep a transaction from committing, if it knows its start timestamp and primary key.
  It can also make a node ask the oracle, one request at a time. If it once led the primary's range, it can swallow a read
  from a node that still recalls it, and whose coordinator takes over 100 ms.

**Tests.** Passing: `TestWrappedTimestampsRiseWhenCallsHaveDeadlines` in `internal/lab/checks/drill`,
`TestACancelledCallDoesNotSpoilALaterOne` in `internal/lab/stock`,
`TestAnOldCommitTimestampIsRefusedWhoeverServedTheRead` and `TestAnOldCommitTimestampLosesNoUpdateInAnotherRange` in
`internal/lab/checks/safety`, and `TestAnOldCommitTimestampIsTakenAgain`, `TestAnOldCommitTimestampChangesNoSnapshotOfAnotherRange`,
`TestAPrimaryLockIsRaisedAboveTheReadsThatMissedIt`, `TestTheReadsThatMissedASecondaryLockArePassedOn` and
`TestAReadThatIsPassedOnRaisesOnlyAPrimaryLock` in
`internal/store/kvapi`. Expected to fail: `TestStockTimestampsRiseWhenCallsHaveDeadlines` in `drill`, whose
deadline now passes at exactly the harmful moment.
