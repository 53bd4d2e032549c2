# router-cut-off-member: a `Router` followed the list of a member that was cut off

**Status:** fixed.

**How it showed.** A member was cut off from its peers, but not from a gateway, and ran on while all three were
replaced. The gateway's Router, which had answered from its cache meanwhile, found no route until it was restarted.

**Found by** a tester, on real processes.

**Cause.** A Router polls one member for the list, for as long as that answers. A member answered from its own state,
however old.

**Fix.** A member that knows no leader refuses the poll of a Router that already has a list, and the Router asks the
next. It may take 21 s to move on, so that all the other members must not be replaced within that time.

**Tests.** `TestAMemberThatKnowsNoLeaderKeepsNoRouter` in `internal/placement`.
