# raw-bound-scans: `GC` and transactional scans fail across a long raw bound

**Status:** fixed. New bounds of this kind are refused (`TestNoRequestSplitsARangeAtALongRawKey`), since raw keys [no longer
grow](../every-write-has-a-timestamp.md). Package `client/txn` crosses the old ones, and merges remove them once the raw keys are dropped
(`TestRawKeysThroughAnUpgradeARollbackAndTheirConversion`). Until then, `client-go` still fails at an old one. The rest of this entry
describes release 0.1.1.

**How it showed.** After `range split --key raw:accounts/5000`, a transactional scan across that bound
failed with "failed to decode region range key". So did client-go's `GC`, which walks over all ranges.
Neither gives a wrong answer. `UpdateGCSafePoint` works in place of `GC`, but resolves no locks.

**Found by** a second reader of raw-bounds.

**Cause.** A transactional client decodes both bounds of each route. An encoding has a byte of 0xF7 or more
in ninth place, so no decodable bound parts raw keys that share 8 bytes and go on in ASCII. The guards of
[raw-bounds](raw-bounds.md) keep transactional keys out of the two ranges beside such a bound. But a walk
looks up the end of each range, and so reaches them all the same.

**What failed.** The stand-in coordinator was made to answer a lookup of the lower guard with a route that
ends at the upper guard. The transactional scan then worked. But a raw scan makes the very same lookup, and
it left out `accounts/7000` with no error. That is a wrong answer in place of an error, so it was dropped.

**What may fix it.** A lookup that says which kind of client makes it, or a separate span of keys for each
kind, as in TiKV's API V2. Both need a change in the clients. To refuse long raw bounds would leave a large
range of such keys with no way to be split.

**Tests.** `TestTransactionalClientsCanWalkAcrossALongRawBound` in
`internal/lab/checks/safety/rawbound_scan_test.go` is marked as expected to fail.
