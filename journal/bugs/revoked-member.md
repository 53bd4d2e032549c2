# revoked-member: a revoked member went on giving timestamps

**Status:** fixed. A process that hears no honest member is [revoked-member-alone](revoked-member-alone.md).

**How it showed.** A member's certificate was revoked, and every server knew of it. The thief listened at
that member's address, and 17 of 40 gateways took a repeated timestamp from it. A relay that restarted
and met the thief first believed the thief's list of revocations. That list revoked the honest members,
and the relay never recovered.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Gateways never got the list of revoked certificates, and keep a session with every member that
they know of. A relay keeps no list across a restart, and believed the first member that answered. So did
a storage node or a member that had been down during the revocation, and those kept the lie on disk.

**Fix.** Our client and all servers now follow the list with one package, `client/revoked`. It keeps each
member's list apart, and goes on listening to a member that another has accused. A revocation is final
once it is listed under two names, or at most of the addresses that the operator gave. Until then it is
obeyed, but not stored or passed on, and it is dropped if its source turns out to be revoked. A gateway,
a relay or a storage node that starts believes no member until it has heard that many, or the others
have failed or been silent for 2 s.

**What failed.** Lists that an admin signs were not built: revocations that 0.1.0 recorded have no
signature, and a thief would still leave its own revocation out.

**Cost.** At the peak load with TLS, [the p99 wait rose by about 1 ms](../runs/cost-of-0.1.1.md), probably from this.
Under TLS each `client.Client` keeps one more connection to each member, with a long poll every
5 s. That was not measured with 10,000 gateways. A start takes up to 2 s longer if only one of several
members answers. A process that hears only the thief and one honest member refuses both. A revocation that a
storage node has heard from only one of several members does not outlast its restart. Any certificate may
now read the list. A member of 0.1.0 does not give it to gateways.

**Tests.** `TestAGatewayTakesNoTimestampFromARevokedMember`, `TestANewGatewayDoesNotFallToARevokedMember`
and `TestARestartedRelayDoesNotFallToARevokedMember` in `internal/lab/checks/safety`, and those of
`client/revoked`.

**Second reader.** Gateways, relays and storage nodes were started beside silent members, of this release and of
0.1.0. All came up, in at most 2 s more for a gateway and 3.3 s for a relay. With one member of 0.1.0 silent, a gateway
waits the 2 s, since the others give it no list. About 2,500 gateways and 100 revocations doubled each member's
connections, and took 110 MB more of its memory. No request failed through a revocation and a member's restart, but the
machine was saturated, so the cost in time is not known. A gateway opens a new connection about every 22 s to each
relay in its list, and to each member of 0.1.0 ([relay-handshakes](relay-handshakes.md)). The threat model now says that a process with a single address takes that
member's word as final, and that a gateway which reaches only relays gets no list.
