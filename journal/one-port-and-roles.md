# One port, and who may do what

## The problem
A member serves gRPC, HTTP, Raft and the fast lane on one port, with mutual TLS on all of them, and none of that may
cost the timestamp path anything. A certificate must limit its holder, not only admit it.

## Choices
**Switch on the first four bytes, after TLS.** The options were reasoned about, not raced:
- *Switch on ALPN.* It does not exist in plaintext, so there would be two mechanisms.
- *gRPC through `net/http`* (`ServeHTTP`). It gives up gRPC's own transport on the path that matters most.
- *A multiplexing library.* It keeps a buffering wrapper on the connection for life, and the fast lane wants the bare one.

ALPN still had to be settled, since a browser would choose HTTP/2 and land in gRPC. The server prefers `http/1.1`.
Browsers and curl offer both and get it; gRPC offers only `h2`. A gRPC client that offers both negotiates `http/1.1`,
speaks HTTP/2 anyway, and is routed by its bytes. A test holds all three.

**Idle time comes from the kernel.** A read deadline is a timer update for every message. A sweep every few minutes
reads `TCP_INFO` instead, so one rule covers every protocol and costs the data path nothing.

**At the bound on connections, the oldest that has not said what it is goes first.** Otherwise 50,000 silent
connections would keep a restarted peer out.

**Certificates are read again at each handshake,** not watched: no goroutine, and it works with a Kubernetes secret's
swapped symlink. One handshake at a time reads, so a hung disk holds up that one only.

**Rights are two tables,** of gRPC methods and of HTTP routes; an unlisted method is for admins. A follower passes an
HTTP request on with its caller's name in a header that only a member's certificate makes believable, and the leader
checks the rights again. Redirecting was the other way, but the operator's machine may reach only one member.

**A storage node belongs to the certificate name that first registered it.** Matching the node's address against the
certificate's hosts needs no state, but fails as soon as two nodes share a machine, which is how we run them. The node's ID
cannot be in the certificate, since it is given later and changes with an empty disk.

## Wrong guesses
- I first gave members every right, on the theory that followers forward calls. Only etcd's `Put` is forwarded.
- I planned the storage node rule as one gRPC interceptor. That would have missed the larger hole: between storage nodes,
  any `store` certificate could claim any node's ID and vote for it. Nodes now learn each other's names from the
  coordinator, and check them at both ends of a link.
- Denying unlisted methods also denies the unimplemented ones, and PD's newer client falls back from `GetGCState` only on
  `Unimplemented`. Those that clients probe are listed for readers.
- Checking `Origin` is not enough without TLS: a site can point its own name at 127.0.0.1, and is then the same origin.

## Left out
A storage node can still lie about a range that it claims to lead. Refusing a reporter that the view does not list as a
replica would stop that, and would also lock out the true leader for good whenever the view is stale. There is no revocation.

## Evidence
`internal/admin/roles_test.go` takes the methods from the protocols' descriptors and the routes from the table, and tries
each with every role that must not call it, at a leader, a follower, a relay and a storage node. Six edits were made by
hand, one at a time, and each failed a test: no holder check at the coordinator; none on links; the forwarding header
believed from anyone; no check of the host name; `pause` open to readers; reports open to gateways.

The cost of TLS was tried once on a shared machine, at a load average of 330 to 480 on 32 cores, so at a tenth of the peak:
`bench failover --kinds none --faults 4 --rate 150000`, 2,500 gateways, alternately, at 1300b09.

| | p99, ms | server CPU, s per million |
|---|---|---|
| plaintext | 51, 31, 67 | 10.9, 12.8, 11.5 |
| TLS | 58, 55, 106 | 11.7, 11.5, 10.2 |

The CPU shows no difference. The p99 was worse with TLS in all three pairs, by 1.1, 1.7 and 1.6 times, but plaintext runs
differ among themselves by 2.1 times: this settles nothing about the bound of 1.5 at the peak, which needs a quiet machine.
