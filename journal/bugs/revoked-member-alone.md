# revoked-member-alone: a process that hears no honest member believes a revoked one

**Status:** open. No fix is possible without refusing honest clusters, for the reason below.

**How it showed.** A member's certificate was revoked, and the other members were then stopped. A new
gateway took a repeated timestamp from the thief, which listened at that member's address.

**Found by** the author of the fix of [revoked-member](revoked-member.md), on real processes.

**Cause.** A gateway or a relay keeps nothing across a start. If it reaches only the thief, it sees a valid
certificate of a member that says it is the only one. A cluster that has been recovered on one member looks
the same, and must be served. A gateway or a relay stops believing the thief as soon as it hears another
member, unless the thief's is the only address that it was given. A stock client never asks for the list.

**What avoids it.** Keep the thief from that member's address, or take the address out of the gateways'
and relays' lists.

**Tests.** `TestAGatewayThatReachesOnlyARevokedMemberTakesNoTimestamp` in
`internal/lab/checks/safety/revoked_member_test.go` is marked as expected to fail.
