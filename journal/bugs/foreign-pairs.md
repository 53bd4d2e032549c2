# foreign-pairs: a stolen `store` certificate adds keys of other ranges to a scan or a batch read

**Status:** fixed. Under TLS `client-go` is told of no storage node by default, and [package `client/txn`](../transaction-client.md) refuses such a reply.

**Tests now.** `safety.TestClientGoNeverReachesAThief`, `safety.TestAThiefAddsNoKeyToAnyRead` and `txntest.TestEveryKindOfReplyIsCheckedForForeignKeys`.

The rest of this entry describes release 0.1.1, in which the bug was fixed in part. A client that is guarded by package `stockclient` is safe. For one that is not, no fix is possible.

**How it showed.** On real processes, under TLS, with both clients guarded against [planted-route](planted-route.md). A thief took the
place of a node that led one range, and added a pair to its replies. `BatchGet` and a scan, of both kinds, then returned "forged" at a
key of which it had no replica. A transfer that reads its accounts in one batch would go on to write the false balance.

**Found by** the second reader of planted-route. The cause is in `client-go`, so it is in 0.1.0 too.

**Cause.** `client-go` puts together the pairs of all replies, and does not check that each node answers only for its own keys.

**Fix.** The guards of package `stockclient` compare each reply with its request (`stockclient/pairs.go`). If a pair, or the lock in one,
has a key that was not asked for, the read fails with an error that says so. A transactional scan asks each node only for its range.
A raw scan does not, so its guard overhears the client's lookups at the coordinator, and holds each reply to those bounds
(`stockclient/bounds.go`).

**Why no server can fix it.** The false reply goes from the thief to the client, and no honest process sees it.

**Cost.** A guarded client compares every key that it is sent. A guarded raw client also decodes each of its requests once more, and
keeps the bounds of every range that it has looked up, even of one that has since been merged away.

**Tests.** `TestOnlyTheKeysThatWereAskedForAreTaken` and `TestARawScanIsAnsweredOnlyWithinTheRangeThatWasLookedUp` in `stockclient`, and
`TestAThiefAddsNoKeyToAGuardedClientsReads` in `internal/lab/checks/safety`. There, `TestAThiefAddsNoKeyToAStockClientsReads` is marked
as expected to fail.

**Second reader.** On real processes, guarded clients of both kinds made 9,236 scans and batch reads beside commits, 88 splits and
93 merges. Some were reverse, unbounded or for keys only. None was refused or wrong. Two faults were mended:

- A raw client ignores a pair's error, but the guard let a pair with an error and no key pass. A thief could so add a value under the
  empty key to a raw scan (`TestARawReplyHidesNoPairBehindAnError`). This was not tried on real processes.
- Clients that were given the same option shared their bounds. If they were of two clusters, honest scans were refused
  (`TestOneGuardOptionServesClientsOfTwoClusters`).

A third reader found nothing in those two mends, by reading.
