# missed-finalizing: servers that were cut off at finalizing keep gateways on the shared secret

**Status:** fixed.

**How it showed.** Under TLS, a follower was cut off from the other members just before `meridian upgrade finalize`, which succeeded. A thief had read the
shared secret with an admin's certificate, since revoked, and had a relay's. It led a new gateway's tunnels to that follower, and the gateway took a forged, old timestamp.
After a first fix it still did so if two members of five were cut off, or a member and a storage node.

**Found by** a model's second reading, on real processes.

**Cause.** Such a member stays at level 1, and stays verified, so it gives out passes. A gateway believed any two servers that the upgrade was not finalized.
Two names rule out one thief, but not two honest servers that are out of date. That takes a majority.

**The first fix.** A server at level 2 refuses to endorse a member at level 1. That helps only against one stale server. It stays for gateways of 0.1.1.

**Fix.** A gateway takes a proof under the shared secret only while most voters have vouched for it, in answers to polls that it sent within 5 minutes
(`client/revoked/sharing.go`). Every majority has a member with the finalizing entry in its log. Such a member does not vouch even before it has applied
the entry, and nor does a learner. [The threat model](../../docs/threat-model.md#a-member-or-an-admin) has what no gateway can tell.

**Weighed on paper.**

| option | why not |
|---|---|
| Finalizing waits until every server has stored the level. | The command can be cut off too, and a machine can be put back afterwards. |
| A member at level 1 answers only while it hears a majority. | A stale member that has been rolled back to 0.1.1 would not check. It also stops routes when there is no leader. |
| A new gateway never uses the shared secret. | Gateways are upgraded before finalizing, so all would leave their relays meanwhile. |

**Cost.** None at level 2. At level 1, a gateway that reaches only relays opens tunnels until it has heard most members: by calculation 2.5 for three
and 3.9 for five, at its start and about every 2 minutes. A member of 0.1.1 does not say who votes, so while one is heard, most of all members must answer.

**Tests.** `TestTwoServersThatMissedFinalizingLeadNoGatewayToTheSharedSecret` failed in both its cases before the fix.
Also `TestAMemberThatMissedFinalizingLeadsNoGatewayToTheSharedSecret`, `TestASharedSecretLapsesUnlessMostVotersVouch`,
`TestMostMembersKnowOfFinalizingBeforeItTakesEffect`, and six mutants.
