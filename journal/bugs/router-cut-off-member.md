# router-cut-off-member: a `Router` followed the list of a member that was cut off

**Status:** fixed.

**How it showed.** A member was cut off from its peers, but not from a gateway, and ran on while all three were
replaced. The gateway's Router, which had answered from its cache meanwhile, found no route until it was restarted.

**Found by** a tester, on real processes.

**Cause.** A Router polls one member for the list, for as long as that answers. A member answered from its own state,
however old.

**Fix.** A member that knows no leader refuses the poll of a Router that already has a list, and the Router asks the
next. It may take 21 s to move on, so that all the other members must not be replaced within that time.

**Second reader.** A Router that was polling the first member of its list tried that one again before any other. So it
took 42 s to leave a member that was cut off, and 50 s to leave a silent one, which is longer than the 35 s that a
removal waits for clients. It now goes on to another.

**Tests.** `TestAMemberThatKnowsNoLeaderKeepsNoRouter` in `internal/placement`, and
`TestARouterGivesASilentMemberOnlyOneTry` in `client`.
