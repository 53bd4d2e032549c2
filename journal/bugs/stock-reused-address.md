# stock-reused-address: etcd's client and PD's HTTP client use another cluster that has taken an address

**Status:** fixed. etcd's `Range` and `Put` are off by default, so a cluster that takes an address has nothing to answer with.
[Package `client/txn`](../transaction-client.md) names its cluster in every call. A plain HTTP call names none, which is [an assumption](../../docs/promises.md#what-cannot-be-detected).

**Tests now.** `safety.TestEtcdsClientUsesNoOtherClusterAtAMembersAddress` and `TestTransactionsUseNoOtherClusterAtAMembersAddress`.

The rest of this entry describes release 0.1.1, in which the bug was fixed for PD's Go HTTP client. It is open for etcd's client, and for tools that call a given address. It gives wrong answers,
and loses confirmed writes of etcd keys. By reading, it is also in 0.1.0.

**How it showed.** A member was killed, and a relay of another cluster started at its address, without TLS. `client-go`'s etcd client, which had
been given the three members, then read the other cluster's value. PD's HTTP client listed the other cluster's storage nodes.
[etcd-foreign-cluster](etcd-foreign-cluster.md) shows what follows: puts go there too, and `txnkv` takes the wrong GC safe point.

**Found by** reading, and then shown on real processes after a tester found etcd-foreign-cluster.

**Cause.** Neither client names a cluster in its requests, or checks the one in the answers. PD's gRPC client does both.

**Why no server can fix it for etcd's client.** Until its first renewal, after 30 s, it dials the addresses that it was given, and sends
nothing that we chose. So a server gets the same bytes from a client of its own cluster as from a stranger. If that renewal goes to the
wrong server, the client adopts the wrong cluster for good. After it, the client sends back only the host and port of a listed URL, which it
must also dial and find in a certificate. Zeros before the port would carry a few bits, too few to tell clusters apart. That was not tried.
`txnkv.NewClient` takes no options for its etcd client, so package `stockclient` cannot guard it.

**Fix for PD's HTTP client.** It uses only URLs from `GetMembers`, and checks the cluster of that answer. Steered URLs already named the cluster
([http-foreign-cluster](http-foreign-cluster.md)). Now every answer to that client's search for the leader does (`internal/api/pdapi/clusterurl.go`):
with `--no-steering`, for an admin's certificate under TLS, and when no frontend served as the search began. Other callers, such as storage
nodes, still get plain URLs. A tool that calls a given address directly sends nothing that we chose, and a server of release 0.1.0 ignores the name.

**Cost.** Clients that are not steered now pay what steered ones did. `GetLeaderURL` has a user name. The HTTP client's `WithTargetURL` finds no
member under a plain URL, as was shown on real processes, so it must be given one of the client's own. An upgrade from 0.1.0
[fails a call](upgrade-url-switch.md) at these clients too. Any Go program that calls `GetMembers` with no header and a deadline of up to 1 s is taken for that client.

**Second reader.** On real processes, PD's gRPC and HTTP clients came through a rolling restart, a killed leader, a frozen one and an outage: with `--no-steering`,
with and without TLS, with an admin's certificate, and with forwarding or the follower proxy. None stuck, and no timestamp went back. In one upgrade from 0.1.0 with
`--no-steering`, each of three clients lost one or two calls. Storage nodes of both releases have a user agent of their own, so they keep plain URLs.
`pd-ctl` was not run.

**What to do.** Give each cluster its own authority for TLS. Otherwise, reuse no address until the clients that knew it have been restarted without it.

**Tests.** In `internal/lab/checks/safety`: `TestPDsHTTPClientUsesNoOtherClusterAtAMembersAddress` and the tests of `unsteered_url_test.go`, each
of which fails without the fix. `TestEtcdsClientUsesNoOtherClusterAtAMembersAddress` is marked as expected to fail.
