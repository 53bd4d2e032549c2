# detour-misses-new-relay: a `Router` that had lost the members never heard of a new relay

**Status:** fixed.

**How it showed.** A gateway lost its links to the members, and went on through a relay. A second relay was started, and the first was
stopped. Timestamps went on, but every lookup of a route failed until the first relay returned. That breaks P8.

**Found by** a tester, on real processes. It is what the fix of [router-ignores-relays](router-ignores-relays.md) left out.

**Cause.** Only the answer to the poll for members named the relays, and that poll goes through no relay.

**Fix.** Every frontend names the relays in its answer to `HEAD /route/v1`. Once no member has answered its poll for 25 s, a Router
asks that through one relay every 2.5 to 5 s (`watchRelays`). Under TLS it asks through the tunnel, so it is still a member that answers.
The first case was run again, with and without TLS, and the Router did not stall.

**Cost.** In a long outage even an idle Router opens one tunnel every few seconds. It still misses a relay that replaces the last one
that it reaches within about 30 s of the cut, or if the two run side by side for only seconds.

**Second reader.** Under TLS a stolen relay cannot write the list. But it chooses which member answers, and when, and a member
drops a relay that it has not heard for 1 s. So it could have the honest relays taken off a Router's list, and then withhold every
route. A list that comes through a relay now drops none that a member has named directly
(`TestAListThatCameThroughARelayDropsNoRelayThatTheMembersNamed`). That was shown in simulated time, not on real processes. A relay
that has gone is thus still tried until a member is reached. A thief can still hide a relay that started after the cut, and can
slow the search by announcing many addresses.

**Tests.** `TestARouterThatHasLostTheMembersHearsOfANewRelay` in `client`, and `TestEveryFrontendNamesTheRelaysToARouter` in
`internal/lab/checks/safety`.
