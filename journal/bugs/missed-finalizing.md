# missed-finalizing: a member that was cut off at finalizing keeps gateways on the shared secret

**Status:** fixed. That holds for one such member.

**How it showed.** Under TLS, a follower was cut off from the other members just before `meridian upgrade finalize`, which succeeded. A thief had read the
shared secret with an admin's certificate, since revoked, and had a relay's. It led a new gateway's tunnels to that follower, and the gateway took a forged, old timestamp.

**Found by** a model's second reading, on real processes.

**Cause.** The member stays at level 1, and stays verified, so it gives out passes. A storage node at level 2 endorsed it, because its certificate was good.

**Fix.** A member at level 1 says so when it asks for an endorsement, and a server at level 2 then refuses. So a gateway that hears only that member has
no second word, and one that runs loses its word within 5 minutes. A storage node that has yet to read its level refuses too.

**What remains, by reading.** Two members of five that were cut off in the same moment are two names, and need no endorsement. It is the same if a storage node is cut off
with the member, and has missed finalizing too. The gateway then hears only servers to which the upgrade has not been finalized, and so has the faults of level 1.

**Test.** `TestAMemberThatMissedFinalizingLeadsNoGatewayToTheSharedSecret`, with a mutant that is the former behaviour.
