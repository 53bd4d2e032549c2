# stock-start: a stock client never starts if it cannot reach a relay that it was never given

**Status:** fixed. A stock client is sent to a relay only with `--trust-relays`, now also without TLS. With that flag the operator vouches that
clients reach the relays. [Package `client/txn`](../transaction-client.md) is not steered.

**Tests now.** `safety.TestAStockClientStartsThoughItCannotReachARelay`, without its mark.

The rest of this entry describes release 0.1.1, in which the bug was open.

**How it showed.** A gateway reaches all three members, and only its link to the one relay is broken. PD's
client never gets a timestamp, although P8 promises one to a gateway that reaches any member. No answer is
wrong, and nothing is lost.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A member sends a new stock client to a relay whenever one serves (`wouldKeep` and `assign` in
`internal/api/pdapi/steer.go`). It judges the relay by its own link to it, and cannot see the gateway's. It
avoids a frontend for a host only if the client comes back and asks again soon, on the same connection,
but a client that is starting calls `GetClusterInfo` at the relay for 100 s, and then gives up.

**What may fix it.** Let a new client start at the member that it dialled, and steer it to a relay only
once it has a stream, since a running client that fails there does come back. Or remember by host, and not
by connection, which frontend was named and never reached. Either changes how a crowd of starting clients
is spread, which must then be measured.

**What failed.** The first was tried, and this bug's test passed. But every client of a cluster with a relay must
then be moved once, and a move can fail a batch. Of 100 clients that started under load with no fault, 5 had an
error, against none before, in one run each. So it was not kept. The second would help only a gateway's next
start, since a starting client never asks again.

Until then, open the gateways' links to every relay, or stop the relay.

**Cost.** None so far.

**Tests.** `TestAStockClientStartsThoughItCannotReachARelay` in `internal/lab/checks/safety`, which is marked
as expected to fail.
