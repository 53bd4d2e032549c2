# stock-reused-address: etcd's client and PD's HTTP client use another cluster that has taken an address

**Status:** open. It gives wrong answers, and loses confirmed writes of etcd keys. By reading, it is also in 0.1.0.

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

**PD's HTTP client** uses only URLs from `GetMembers`, and checks the cluster of that answer, so those URLs could name the cluster. Steered ones
now do ([http-foreign-cluster](http-foreign-cluster.md)). It is open with `--no-steering`, for an admin's certificate under TLS, and after an answer that
was given while no frontend served. Those answers have the members' plain URLs, from which storage nodes cut addresses too. A separate answer
for PD's Go client is left to try. A tool that calls a given address directly sends nothing that we chose.

**What to do.** Give each cluster its own authority for TLS. Otherwise, reuse no address until the clients that knew it have been restarted without it.

**Tests.** `TestEtcdsClientUsesNoOtherClusterAtAMembersAddress` and `TestPDsHTTPClientUsesNoOtherClusterAtAMembersAddress` in
`internal/lab/checks/safety` are marked as expected to fail.
