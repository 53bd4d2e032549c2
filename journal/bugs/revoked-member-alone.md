# revoked-member-alone: a process that hears no honest member believes a revoked one

**Status:** open. The one fix that we built refuses honest clusters, and any other needs a second party.

**How it showed.** A member's certificate was revoked, and the other members were then stopped. A new
gateway took a repeated timestamp from the thief, which listened at that member's address.

**Found by** the author of the fix of [revoked-member](revoked-member.md), on real processes.

**Cause.** A gateway or a relay keeps nothing across a start. If it reaches only the thief, it sees a valid
certificate of a member that says it is the only one. A cluster that has been recovered on one member looks
the same, and must be served. A gateway or a relay stops believing the thief as soon as it hears another
member, unless the thief's is the only address that it was given. A stock client never asks for the list.

**What failed.** We made gateways and relays believe no member until they have heard two names, or most of their
addresses. The marked test then passed. But on real processes a new gateway could not start at all after a
`recover` onto one member, where it had taken under a second. A restarted relay did not open its port while it
reached only one member. The same would hold for any gateway that reaches one member of a healthy group, which
[P8](../../docs/promises.md) promises to serve. We undid it: it turns every recovery into a longer outage, to stop a
thief that needs a member's key, its address, and silence from all the others.

**Why the member's own word cannot help.** The thief has that member's key and disk, so it can send every message
that the member could. It can list any members, and it can run `meridian recover` on its copy. So take two cases: the
honest member has been recovered alone, or the thief does the same. A new gateway receives the same bytes in both, and
must be served in the first. No check of the list of members, the generation or a signed list of revocations tells
them apart, since the thief shows what was true before its revocation.

**What is left to try.** Only a fresh word from a second certificate can, since honest servers do not talk to the
thief. A member could tunnel the gateway to another member, or after a `recover` to a storage node. That is a new
protocol, which would still refuse a lone member with no storage node, and would do nothing for stock clients. Until
then, certificates with a short life bound the harm, since [connections end at the expiry](expired-connection.md).

**What avoids it.** Keep the thief from that member's address, or take the address out of the gateways'
and relays' lists.

**Tests.** `TestAGatewayThatReachesOnlyARevokedMemberTakesNoTimestamp` in
`internal/lab/checks/safety/revoked_member_test.go` is marked as expected to fail.
