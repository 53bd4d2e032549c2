# lapse-with-old-members: a Router stopped 5 minutes after its seed died, among members of release 0.1.0

**Status:** fixed.

**How it showed.** Under TLS, a `Router` was given one of three members of release 0.1.0. That member died, and the Router went on with the
other two. Five minutes later every lookup failed, for want of a second word. A gateway with the same address went on.

**Found by** a second reader of [revoked-member-alone](revoked-member-alone.md), whose fix had caused it, on real processes.

**Cause.** Those members name no cluster to a Router, and a process that knew no cluster renewed its word only at its seeds.
They also name no other members in answer to a poll, so the Router polled only those to which it happened to connect.

**Fix.** A member that names no cluster counts for a renewal at any address, as it already did at a gateway. A Router polls every member
on its list. The first word must still come from the seeds. The same case then ran for 370 s with no failed lookup.

**Cost.** A Router polls each member of 0.1.0 every 15 to 30 s.

**Second reader.** By reading, one certificate renews no word at any number of addresses, since answers are counted by name. A thief
that lists a member of 0.1.0 of another cluster with the same authority does get a second name, as it already did at a gateway.
One fault was found in simulated time. An old member is given up once an upgraded one has answered for 10 minutes, and if that one had just died,
nobody named it again. The Router now does after every poll (`TestARouterGoesOnPollingAnOldMemberAfterAnUpgradedOneHasDied`).

**Tests.** `TestOldMembersRenewAWordThoughTheClusterIsUnknown` in `client/revoked`, and `TestARouterPollsEveryListedMemberForASecondWord` in `client`.

That code and its tests have gone, since 0.1.0 now upgrades through 0.1.1.
