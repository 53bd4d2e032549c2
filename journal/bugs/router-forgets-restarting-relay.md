# router-forgets-restarting-relay: a gateway gets timestamps through a relay that has returned, but no route

**Status:** fixed.

**Found by** an independent check of the clients, by a model, at commit 6cece6d9.

**What it takes.** A gateway is cut from the members and from one of two relays, while the other relay is down for a restart. That relay then returns.

**How it showed.** The gateway got 179 timestamps through it in 90 s, but every lookup failed with "no route" until the cut healed, with and without TLS.
With the relay back 10 s before the cut, 130 writes succeeded.

**Cause.** A member lists only the relays that it has just heard. A Router searched only those of the last roster that came from a member,
although its Client had a session with another.

**Fix.** `detours.search` also tries the frontends with which the Client has a session, other than members, seeds and revoked ones (`Client.relaysInSession`).
No relay's word is taken for that, and under TLS a detour is still a tunnel to a member. Nothing else was tried.

**Cost.** No more tries are made than the search's pace allows, and a large fleet's bar still applies. A Router that knew no relay, and so never searched, now may.

**What is left,** by reading. A Router from the function `NewRouter` has no sessions. It still knows only its seeds, and the relays of the last list that reached it.

**Test.** `TestARouterSearchesTheRelaysWithWhichItsClientHasASession`.
On real processes, the scene failed in 8 of 9 runs without the fix, and in none of 10 with it, with and without TLS.
With the relay down for 6 s longer before the cut, the old code passed twice. Why was not found out.
