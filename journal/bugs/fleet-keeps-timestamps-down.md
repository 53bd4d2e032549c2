# fleet-keeps-timestamps-down: after two members were off for 10 s, the gateways' tunnels kept timestamps down

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** 900 gateways used members whose packets were limited. Two members lost power for 10 s, and timestamps stayed collapsed for 30 s or more after their return.

**Cause.** Each gateway answered the stall with a tunnel through every relay, and those filled the members' links.

**Fix and cost.** Those of [the shield](../shield.md): a large fleet opens no tunnels in an outage, and the relays share one budget for them.

**What is left.** The return is still slow. In three plays of that scene, 0 to 64% of the requests were answered promptly in the first 10 s, and at least 81% in the next 10 s.
A fourth play, on a machine with far more work than cores, still showed the collapse.

**Tests.** `TestALargeFleetsLookupsReachTheMembersOnlyInTurn`, and the mutants in `TestMutantsOfTheMembersShieldAreCaught`.
