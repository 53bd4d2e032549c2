# One port, and who may do what

**Summary.** A member serves gRPC, HTTP, Raft and the fast lane on one port with mutual TLS, none of
which may slow a timestamp, and a certificate must limit its holder as well as admit it. The port
picks the protocol from a connection's first four bytes, and two tables say which role may make
which call. A test tries every call with every role that must be refused, and TLS cost no CPU that
we could measure.

> **Extended since.** [Revocation](revocation.md), [sharing by identity](sharing-by-identity.md),
> [corroboration of reports](corroboration.md) and [forwarding](forwarding.md) came later.

## Choices

**The first four bytes after the TLS handshake choose the protocol.** These options were rejected by
argument, and were not measured:

- *Choose by ALPN,* the protocol name in the TLS handshake. Plaintext has none, so we would need two
  mechanisms.
- *Serve gRPC through `net/http`* (`ServeHTTP`). That gives up gRPC's own transport on the path that
  matters most.
- *Use a multiplexing library.* It keeps a buffering wrapper around the connection for its whole
  life, and the fast lane needs the bare connection.

ALPN still had to be settled, because a browser would choose HTTP/2, and so be taken for a gRPC
client. The server prefers `http/1.1`. Browsers and curl offer both and get that, while gRPC offers
only `h2`. A gRPC client that offers both negotiates `http/1.1`, speaks HTTP/2 anyway, and is routed
correctly by its first bytes. A test covers all three cases.

**The kernel says how long a connection has been idle.** A read deadline would cost a timer update
for every message. Instead a sweep reads `TCP_INFO` every few minutes. So one rule covers every
protocol, and costs the data path nothing.

**At the limit on connections, we close the oldest one that has not yet shown its protocol.**
Otherwise 50,000 silent connections would keep a restarted member out.

**Certificate files are read again at each handshake,** and are not watched. That needs no
goroutine, and it works when Kubernetes renews a secret by swapping a symbolic link. Only one
handshake at a time reads the files, so a hung disk holds up only that one.

**Rights are two tables,** one of gRPC methods and one of HTTP routes. Only admins may call a method
that is not listed. A follower passes an HTTP request on to the leader with its caller's name in a
header. The leader believes that header only from a member's certificate, and checks the rights
again. The alternative was a redirect, but the operator's machine may be able to reach only one
member.

**A storage node belongs to the certificate name that first registered it.** Matching the node's
address against the certificate's hosts would need no state. But that fails as soon as two nodes
share a machine, which is how we run them. The node's ID cannot be in the certificate, because it is
assigned later, and changes when the node starts with an empty disk.

## Wrong guesses

- I first gave members every right, on the theory that followers forward calls. At the time, only
  etcd's `Put` was forwarded.
- I planned to enforce the rule for storage nodes in one gRPC interceptor on the coordinator. That
  would have missed the larger hole. Between storage nodes, any `store` certificate could claim any
  node's ID, and vote in its name. Nodes now learn each other's certificate names from the
  coordinator, and check them at both ends of a link.
- Denying unlisted methods also denies the unimplemented ones. But PD's newer client falls back from
  `GetGCState` to an older call only if the error is `Unimplemented`. So the methods that clients
  probe are listed as open to readers.
- Without TLS, checking the `Origin` header is not enough. A web site can point its own name at
  127.0.0.1, and then counts as the same origin. That attack is DNS rebinding, so the host name is
  checked too.

## Left out

At the time, a storage node could still lie about a range that it claimed to lead. We could have
refused a report from a node that the range map does not list as a replica. But whenever the map was
stale, that would also have locked the true leader out for good. [Corroboration](corroboration.md)
later closed this.

## Evidence

`internal/api/adminserver/roles_test.go` takes the gRPC methods from the protocols' descriptors, and
the HTTP routes from their table. It tries each with every role that must not call it, at a leader,
a follower, a relay and a storage node. We also made six edits by hand, one at a time, and each
failed a test:

- The coordinator does not check which certificate a node belongs to.
- Links between storage nodes do not check that.
- The forwarding header is believed from anyone.
- The host name is not checked.
- Readers may call `pause`.
- Gateways may send reports.

We tried the cost of TLS once, at 1300b09. The machine was shared, with a load average of 330 to 480
on 32 cores, so we used a tenth of the peak load:
`bench failover --kinds none --faults 4 --rate 150000`, with 2,500 gateways. The runs alternated.

| | p99 wait in three runs, ms | servers' CPU time for a million timestamps, s |
|---|---|---|
| plaintext | 51, 31, 67 | 10.9, 12.8, 11.5 |
| TLS | 58, 55, 106 | 11.7, 11.5, 10.2 |

The CPU time shows no difference. The p99 was worse with TLS in all three pairs, by 1.1, 1.7 and 1.6
times, but the plaintext runs differ among themselves by 2.1 times. So these runs do not show
whether TLS keeps within its target of 1.5 times at the peak load. [Later runs](runs/a3ea655.md) on
a quiet machine do.
