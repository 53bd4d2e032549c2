# leader-with-path: a relay had a member refuse a lookup for good

**Status:** fixed.

**How it showed.** On real processes. A stolen `relay` certificate failed a lookup, and named `MEMBER/api/memory?` as the leader.
The Router asked for that path, and returned the member's "forbidden" as final. It showed with a Router that had been given only
the relay's address.

**Found by** a tester, who [tried the threat model](../runs/threat-model.md).

**Cause.** The Router put the header `Meridian-Leader` into a URL without checking that it was only an address.

**Fix.** The Router ignores a leader that is more than a host and a port.

**Cost.** None.

**Tests.** `TestARelayCannotHaveAMemberRefuseARoutersLookup` in `internal/lab/checks/safety`.

**Second reader.** On real processes, a redirect to the forbidden path does not end the lookup either. The check parses the leader as
the request would, so it refuses no host name or IPv6 address that the Router could have called. Nothing was found.
