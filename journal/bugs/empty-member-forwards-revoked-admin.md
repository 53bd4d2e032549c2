# empty-member-forwards-revoked-admin: the leader acted for a revoked admin, through a member with an empty disk

**Status:** fixed.

**Found by** an independent check of the security promises, by a model.

**How it showed.** An admin was revoked, and every server had confirmed that. Later a member started on an empty disk while the others were down, and they then returned.
In about one try of four, the leader carried out a `pause` that the revoked admin had sent to the empty member.

**Cause.** That member held the request until it knew a leader, and learnt the revocations only a moment later. The leader believed whom it spoke for, and left revocations to the member that had the connection.
A member on an old disk, or one that had been away during the revocation, could do the same.

**Fix.** A member passes the caller's serial number on with its name, over HTTP and gRPC, and the receiver checks both against its own list. Having the member wait for the list was not tried, since no list is ever known to be the latest.

**Cost.** A forwarded call has one more header, and takes three lookups in a map. A member of an earlier release passes only the name on, so a revocation by serial number rests on that member alone.

**Tests.** `TestTheLeaderRefusesARevokedCallerThatAMemberForwards` in `internal/lab/checks/safety`, and `TestAForwardedRequestNamesTheCertificateThatWasShown` in `internal/api/router`.
