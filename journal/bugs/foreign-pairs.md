# foreign-pairs: a stolen `store` certificate adds keys of other ranges to a scan or a batch read

**Status:** fixed in part. A guarded transactional client is safe, and so are a guarded raw client's batch reads, and its scans
within one range. A raw scan across ranges is open. For a client that is not guarded, no server can fix it.

**How it showed.** On real processes, under TLS, with both clients guarded against [planted-route](planted-route.md). A thief took the
place of a node that led one range, and added a pair to its replies. `BatchGet` and a scan, of both kinds, then returned "forged" at a
key of which it had no replica. A transfer that reads its accounts in one batch would go on to write the false balance.

**Found by** the second reader of planted-route. The cause is in `client-go`, so it is in 0.1.0 too.

**Cause.** `client-go` puts together the pairs of all replies, and does not check that each node answers only for its own keys.

**Fix.** The guards of package `stockclient` compare each reply with its request (`stockclient/pairs.go`). If a pair, or the lock in one,
has a key that was not asked for, the read fails with an error that says so. A transactional scan asks each node only for its range.

**What is left.** A raw scan sends its whole span to every node, and the guard sees neither the route nor the coordinator. So it cannot
tell where the thief's range ends. The guard would need a route cache of its own, which was not tried. Until then, a caller can cut
a raw scan at the ranges' bounds. As with planted-route, no honest process sees the false reply.

**Cost.** A guarded client compares every key that it is sent. A guarded raw client also decodes each of its requests once more.

**Tests.** `TestOnlyTheKeysThatWereAskedForAreTaken` in `stockclient`, and `TestAThiefAddsNoKeyToAGuardedClientsReads` in
`internal/lab/checks/safety`. There, `TestAThiefAddsNoKeyToARawScanAcrossRanges` is marked as expected to fail.
