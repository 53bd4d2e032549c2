# revoked-member: a revoked member goes on giving timestamps

**Status:** open.

**How it showed.** A member's certificate was revoked, and every server knew of it. The thief listened at
that member's address, and 17 of 40 gateways took a repeated timestamp from it. A relay that restarted
and met the thief first believed the thief's list of revocations. That list revoked the honest members,
and the relay never recovered.

**Cause.** Gateways never get the list of revoked certificates, and keep a session with every member that
they know of. A relay keeps no list across a restart, and believes the first member that answers
(`internal/revocation/watch.go`).

**What may fix it.** Send the list to gateways too. A list that only an admin's certificate can sign
could be taken from anyone, and could not be forged by one member.

**Tests.** `TestAGatewayTakesNoTimestampFromARevokedMember` in
`internal/lab/checks/safety/revoked_member_test.go` is marked as expected to fail. It covers the
gateways. The relay has no test in the repository.
