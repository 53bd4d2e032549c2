# timestamp-zero: a transaction was told that committed keys do not exist

**Status:** fixed.

**How it showed.** After a call has timed out, PD's client can give another caller the timestamp 0, with no
error: 471 times in 1,145,394 calls with deadlines of 0 to 5 ms. A transaction that started there read an
empty database.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The client's bug is tikv/pd 11274. Ours was that storage nodes served a timestamp which no
coordinator issues.

**Fix.** A node refuses 0 in `Get`, `BatchGet`, `Scan`, `Prewrite`, `TxnHeartBeat`, `BatchRollback` and both
timestamps of `Commit`, with an error that the client hands to its caller. It does so before the log, so
old entries are applied as before, and old and new replicas agree.

`CheckTxnStatus`, `ResolveLock` and `ScanLock` still take 0. There it means "no caller", "rolled back" or
"see the list", and they are the only way to clear a lock that an earlier version took at 0.

**Second reader.** Each served request that carries a timestamp was read against the check. Nothing was
found.

**Cost.** None. The same bug of the client can return an old timestamp, which this check cannot see.

**Tests.** `TestNoTransactionReadsOrWritesAtTimestampZero` and `TestALockAtTimestampZeroIsCleared` in
`internal/store/kvapi`, and `TestATransactionThatStartsAtZeroIsNotToldThatAKeyIsMissing` in
`internal/lab/checks/safety`.
