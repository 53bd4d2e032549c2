# router-starts-behind-relay: a `Router` that had never reached a member heard of no other relay

**Status:** fixed.

**How it showed.** A gateway was given the members and one relay, and started while it reached no member. A second relay was started, and
40 s later the first was stopped. Timestamps went on, but every lookup of a route failed. That breaks P8.

**Found by** a tester, on real processes. It is what the fix of [detour-misses-new-relay](detour-misses-new-relay.md) left out.

**Cause.** `watchRelays` began only after a member had answered, and asked only the relays that a member had named.

**Fix.** It now runs from the start until a member answers, and asks the seeds in turn while it knows no relay. The request is the same
as before. So under TLS it goes through the seed's tunnel, and a member writes the list. That answer has no vote on the Router's cluster,
and a relay from the list is used only as a detour, so a stolen one gives no route. The first case was run again, with and without TLS,
and no lookup failed.

**Cost.** A Router that has reached no member makes one such request every 2.5 to 5 s, even while it is idle. Each silent seed before the
relay's address delays the first list by up to 9 s. A Router that already knows relays asks only those, and not a relay among its seeds
that no member has named.

**Tests.** `TestARouterThatHasNeverReachedAMemberHearsOfANewRelay` in `client`.

**Second reader.** Read the change, and found no fault. Its test passed 25 times, and fails without the fix.
Nothing was run on real processes.
