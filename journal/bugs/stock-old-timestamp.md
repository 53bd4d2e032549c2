# stock-old-timestamp: PD's client can return an old timestamp, or 0

**Status:** fixed in part. A wrapped client is safe. With a client that is not wrapped, two parts are open: an
old start timestamp, and an old commit timestamp that is below a read of a key outside the primary's request.

**How it showed.** Sixteen callers gave `GetTS` deadlines of up to 300 µs. Later calls returned 0, or a
timestamp below one that the same caller had already had, with no error.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** If a call's context ends just after its request was queued, PD's client puts the request back in its
pool while it is still in the queue (tikv/pd 11274). Every answer that the server sends is right. The lab had a
wrapper, which users could not import, and which left out the asynchronous calls.

**Fix.** Package `stockclient` wraps every timestamp call of both clients, and the lab and the documents use it.
For other clients, a node raises a primary lock's `min_commit_ts` above every read that has missed it, so an old
commit timestamp is refused and taken again. `kvapi/readmarks.go` covers earlier reads, reads while the prewrite
is in the log, and those of an earlier leader. One highest timestamp stands for all of a node's ranges.

**What may fix it.** For the start timestamp, only a newer client. An old timestamp is one that the oracle did
issue, and a request carries nothing that says when it was asked for. So a read with it is, byte for byte, the
read of a correct client that was slow, or that reads an earlier snapshot on purpose. A server that refused one
would refuse both. `GetTS` alone involves no storage node at all.

For the other keys, the protocol has no way for their ranges to reach the primary's, which alone decides the
commit. Raising their own `min_commit_ts` would be worse: the commit goes ahead, and readers then pass over a
lock that they must see. The primary could refuse the first commit of *every* transaction, and so force a
timestamp that follows all prewrites. That doubles each commit for all clients, and still leaves the start
timestamp wrong, so it was not built.

**Second reader.** Repeated and regrouped prewrites hide no lock from a reader. Prewrites went on for 35 s
with every member dead. But a node may take its timestamp up to 1 s after it takes keys over, so an outage
that begins in that second stops primary prewrites there. One defect was mended: after a restore to an
earlier time, a read from before it could keep all of a node's commits refused until the oracle had caught
up (`TestAReadFromBeforeARestoreHoldsUpNoCommit`).

The open commit timestamp is expensive to fix, and not impossible. Besides refusing every first commit, a
node could carry a later read's timestamp to the primary's range itself, which makes nodes clients of each
other. Neither was built or measured. Refusing every first commit also has a danger: `client-go` does not
repeat its checks of the schema and of an upper bound for the second timestamp.

**Cost.** Each transactional read takes a mutex, and compares its keys with the open prewrites. A prewrite takes
a second log entry if a later snapshot read its keys meanwhile. After a change of leader, a split or a merge, a
node needs one timestamp before it acknowledges a primary's prewrite there, so one that cannot reach the
coordinator refuses those. It does the same after a read that is over 5 s ahead of the oracle. No format
changes: the commands are ones that old replicas know. The wrapper takes a goroutine for each call, with which
the benchmark's gateways [could not reach the peak rate](../runs/cost-of-0.1.1.md).

**Tests.** Passing: `TestWrappedTimestampsRiseWhenCallsHaveDeadlines` in `internal/lab/checks/drill`,
`TestACancelledCallDoesNotSpoilALaterOne` in `internal/lab/stock`,
`TestAnOldCommitTimestampIsRefusedWhoeverServedTheRead` in `internal/lab/checks/safety`, and
`TestAnOldCommitTimestampIsTakenAgain` and `TestAPrimaryLockIsRaisedAboveTheReadsThatMissedIt` in
`internal/store/kvapi`. Expected to fail: `TestStockTimestampsRiseWhenCallsHaveDeadlines` in `drill`, whose
deadline now passes at exactly the harmful moment, and
`TestAnOldCommitTimestampChangesNoSnapshotOfAnotherRange` in `kvapi`.
