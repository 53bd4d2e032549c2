# router-ignores-relays: a `Router` that reached only relays got no routes

**Status:** fixed.

**How it showed.** A gateway had been given the members' addresses, as the guide advises. Its links to all members were
dropped, and those to two relays stayed. It went on getting timestamps, but every lookup of a route failed for as long
as the fault lasted, against P8.

**Found by** a tester, on real processes.

**Cause.** A Router asked only its seeds and the members. Nothing told it of the relays.

**Fix.** A member names the relays in a header of its list of members, which a Router of release 0.1.0 ignores. Once no
lookup has brought a route for 1 s, a Router tries one of them every 250 ms, and keeps the one that answers. It tries the
members again every second. Under TLS it believes no such relay: it asks a member through the relay's tunnel, checks that
member's certificate and cluster, and follows revocations through the relays too (`client/detour.go`).

**Cost.** Under TLS each such lookup takes two handshakes, and a Router makes at most four at a time at one relay. An outage
of the group looks like broken links, so each Router that waits then opens up to four tunnels a second. A Router hears of a
new relay up to 20 s late, and only from a member of this release. One that has never reached a member still needs a relay's address.

**Tests.** `TestARouterThatLosesTheMembersGetsRoutesThroughARelay` and
`TestARouterTakesNoRouteFromAStolenRelayThatItHasLearnedOf` in `internal/lab/checks/safety`, and
`TestARouterUsesADetourOnlyWhileTheMembersAreOutOfReach` in `client`.

**Second reader.** The first case was run again on real processes, with and without TLS, and the Router did not stall. Reading found
no way for a stolen relay to give a route through a detour. Members of release 0.1.0 were not tried.
