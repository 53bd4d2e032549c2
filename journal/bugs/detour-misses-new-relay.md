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

**Tests.** `TestARouterThatHasLostTheMembersHearsOfANewRelay` in `client`, and `TestEveryFrontendNamesTheRelaysToARouter` in
`internal/lab/checks/safety`.
