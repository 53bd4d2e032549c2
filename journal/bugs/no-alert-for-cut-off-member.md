# no-alert-for-cut-off-member: a member lost its vote to a network cut, and no alert fired

**Status:** fixed.

**How it showed.** One follower of three was cut off from the other two, but not from Prometheus. It was made a learner, and `status` said so.
No alert fired in an hour, so the next restart of a member would have stopped timestamps.

**Found by** a tester, on real processes. It is also in 0.1.0.

**Cause.** `MeridianMemberOut` takes each member's word on itself, and this one never hears of its demotion.

**Fix.** The new rule `MeridianMemberUnheard` takes the leader's word.

**Cost.** Load the new `deploy/alerts.yml`. A dead member now raises two tickets.

**Tests.** "a member that is cut off is reported, and not those that it cannot hear" in `deploy/alerts_test.yml` (`make alerts`).

**Second reader.** The case that showed it was run again on real processes, without load. The new rule fired for a member that was cut off from the
other members, and from all servers. Both rules fired once it was killed.
