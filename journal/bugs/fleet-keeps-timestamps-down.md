# fleet-keeps-timestamps-down: after two members were off for 10 s, the gateways' tunnels kept timestamps down

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** 900 gateways used members whose packets were limited. Two members lost power for 10 s, and timestamps stayed collapsed for 30 s or more after their return.

**Cause.** Each gateway answered the stall with a tunnel through every relay, and those filled the members' links.

**Fix and cost.** Those of [the shield](../shield.md): a large fleet opens no tunnels in an outage, and the relays share one budget for them.

**What is left.** The tunnels were one cause, and [copies of probes](probes-copied-to-tcp.md) another. Without both, **the scene still fails in 4 plays of 15:** only 62 to 77% of the requests
were answered within 1 s, 10 to 20 s after the return. All 15 were served well 20 to 30 s after it. Nine more plays, with counters of packets, passed.

In the slowest of those, queues of 0.2 to 0.4 s formed within seconds of the return, and leaders came and went. The members' own datagrams took up to half of a link, and so at times did the gateways' TCP.
Most gateways then often fell back on the members, which kept the links full for up to 10 s more. Which of these matters most is unknown, and no simulator has those packets, so no test shows it.
Handshakes at a sixth of their rate did not mend it: one play of nine failed, and the queues were as long.

**Tests.** `TestALargeFleetsLookupsReachTheMembersOnlyInTurn`, and the mutants in `TestMutantsOfTheMembersShieldAreCaught`.
