# planted-route: a stolen `store` certificate has `client-go` send it the requests for every range

**Status:** fixed. Under TLS `client-go` is told of no storage node by default, and [package `client/txn`](../transaction-client.md) takes no route from one.

**Tests now.** `safety.TestClientGoNeverReachesAThief`, `safety.TestAThiefPlantsNoRoute` and `txntest.TestUnderTLSAGatewayIsToldOfNoStorageNode`.

The rest of this entry describes release 0.1.1, in which the bug was fixed in part. A client that is guarded by package `stockclient` takes no false route. For one that is not, no fix is possible.

**How it showed.** On real processes, under TLS. A thief took the place of a node that led one range, and refused a read with
`EpochNotMatch`. It listed one invented range, which held all keys and had its only replica on that node. The raw client and the
transactional one then both read "forged" at a key of which the thief had no replica. By reading, the thief is also sent their writes,
and can confirm them and store nothing. The threat model said that it can read and change only its own ranges.

**Found by** a second reader of [false-lock](false-lock.md), as a lead. The cause is in `client-go`, so it is in 0.1.0 too.

**Cause.** `client-go` caches the ranges that such a refusal lists, whatever keys they cover, and prefers the highest epoch. It does
not ask the coordinator again while the route is in use and works. By reading, revoking the certificate does not end that, since
stock clients know of no revocations. Restart them.

**Fix.** `stockclient.WrapTxn`, and the option `stockclient.GuardRawRoutes` for a raw client, drop that list from every reply. The
client then asks the coordinator, whose routes a thief [cannot change](../corroboration.md).

**Why no server can fix it.** The false route goes from the thief to the client, and the later requests go from the client to the thief.
No honest process sees either. The reply is, byte for byte, one that an honest node could send after merges, and the client has no
setting that makes it check one. It would not help if honest nodes stopped listing ranges, since the client would still accept a list.

**Second reader.** By reading `client-go`, no other part of a reply plants a route: `NotLeader` can only name a replica that the route
already has. A guarded transactional client followed splits and merges under load, and committed 60,000 keys at once. So did a guarded
raw client, but one of about 1,000 rounds of its reads failed after 42 s, with an empty error. By reading, that was a reverse scan whose
[two lookups](reverse-scan.md) straddled a merge into the first range: `client-go` then asks for an earlier range until it gives up. An
unguarded client can meet that too, but makes fewer lookups just then. It has since [been repeated](reverse-scan-first-range.md).
And a thief needed no route to forge a read in another range: [foreign-pairs](foreign-pairs.md).

**Cost.** After a split or a merge, a guarded client pauses for 2 ms or more and makes one lookup, where it made none. It cannot follow
that change while it cannot reach the coordinator, or before the coordinator has heard of it.

**Tests.** In `internal/lab/checks/safety`, `TestAThiefPlantsNoRouteInAGuardedClient` passes, and
`TestAThiefPlantsNoRouteInAStockClient` is marked as expected to fail.
