# async-batch-get-hangs: an asynchronous `BatchGet` whose context ends can block a connection for good

**Status:** fixed. `client-go` is refused by default, and [package `client/txn`](../transaction-client.md) has none of its code.

**Tests now.** `txntest.TestClientGoIsRefusedByDefault` and `txntest.TestCallsThatEndEarlySpoilNoLaterOne`.

The rest of this entry describes release 0.1.1, in which the bug was fixed in part. It is open for a client that is not wrapped. It takes `client-go`'s setting `EnableAsyncBatchGet`, which is off by default.

**How it showed.** With no fault, some scans of a wrapped client waited for 60 s each, while `status` called the cluster healthy. After 10 s of
`BatchGet` calls with deadlines of up to 5 ms, that client had no answer to any of 12 reads, while a new client was served. Without the setting,
or without the deadlines, all 12 were answered. No answer was wrong. That breaks promise 22.

**Found by** a tester, on real processes.

**Cause.** The client's `RunLoop.Append` wakes the waiting caller through a channel that has no buffer. If that caller's context has just ended,
nobody receives. The goroutine that reads the connection's replies then waits for ever, either there or behind another goroutine that does.
The client goes on sending to that connection, so a share of its requests to the node time out.

**Fix.** The guard of `WrapTxn` hands each such result over in a new goroutine (`stockclient/routes.go`). That one may still be left
behind, but no connection waits for it. The fault is inside the client, so no server can prevent it.

**Cost.** One goroutine for each asynchronous request.

**Tests.** `TestAGuardedClientsExpiredBatchGetHoldsUpNoLaterRead` in `internal/lab/checks/safety`. `TestAnExpiredBatchGetHoldsUpNoLaterRead`
is the same scene without the guard, and is marked as expected to fail.

**Second reader.** In the first case on real processes, 6,823 of 7,235 calls failed at their deadlines, and the same client then had all 12 reads answered.
A goroutine that is left behind keeps its reply in memory for good. How many are left was not measured.
