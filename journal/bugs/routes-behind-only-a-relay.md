# routes-behind-only-a-relay: a gateway that reached only a relay waited 8 to 15 s for routes

**Status:** fixed.

**Found by** [an independent check](../runs/breaking-lookups-and-refusals.md), by a model.

**How it showed.** A gateway was cut from all members. Its timestamps moved to a relay within 0.12 s, but a lookup took 14.5 s. No answer was wrong.

**Cause.** A Router opens a tunnel through a relay only if the members are out of reach, since a fleet's tunnels would overload a leader that is merely busy. Its only evidence was that no member's roster had come for 8 s. Timestamps had better: a member answers a link's probe within 60 ms, even if it is busy or has no leader.

**Fix.** A lookup that has waited for 250 ms probes the members, and takes a detour once none answers (`Client.isCutFromMembers`). In one run each of the scene, on crowded cores, the longest lookup took 0.66 s, against 7.3 s without that.

A Router also forgot a relay as soon as one list of a member left it out. If that relay was only restarting, and the Router then lost the members, it had no way left. It now remembers such a relay for four minutes, which replaced three lists of relays by one.

**What is left.** A fleet of 500 or more still waits for up to 15 s (`Client.barsDetours`). Each lookup through a tunnel costs a member a handshake, so probes that an overload has delayed must not send a whole fleet there. The cure is a relayed lookup that a ticket authenticates, and not a session with the leader. That was not built.

**Test.** `TestRoutesBehindOnlyARelay`, `TestARouterTakesADetourAsSoonAsNoMemberAnswersAProbe`, and `TestARouterRemembersARelayThatWasDownWhenItLostTheMembers`.
