# cut-roster: a thief hid the members from gateways by filling the roster

**Status:** fixed.

**How it showed.** On real processes. A stolen `relay` certificate announced 1,600 addresses of two bytes, which sorted before the
members'. A gateway that had been given one member's address did not reconnect to another member that restarted. With addresses
that sorted last, it did. No request failed.

That is one run, and weak evidence. In two more, one of them with the fix, the thief's 4,800 sessions overloaded the three cores.
The first never ended, and in the second the gateway also lacked a session. Only the test below shows the cause and the fix.

**Found by** a tester, who [tried the threat model](../runs/threat-model.md).

**Cause.** A member's roster has room for about 1,800 such entries. A gateway took only the first 1,500 of so long a roster, and
after 20 s forgot the rest.

**Fix.** A gateway takes 2,000 entries, which is more than a member can list.

**Cost.** False rosters can make a gateway remember 4,000 frontends instead of 3,000. A gateway still draws its spare relays from
all entries, so among so many false ones it seldom finds an honest relay.

**Tests.** `TestAGatewayFindsANewMemberInTheFullestRoster` in `internal/tso/frontend`.

**Second reader.** With addresses of one and two bytes, a member can list 1,834 entries besides itself and the members that are down.
Release 0.1.0 has the same bound. On real processes, a gateway reconnected to a restarted member within 7 s. That proves little: on
crowded cores the thief could not keep the roster full, and the old limit passed too.
