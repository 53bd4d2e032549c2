# wiped-follower-stops-routes: no routes for 36 s, if the leader died just after a follower's disk was replaced

**Status:** fixed.

**Found by** a study of 34cd99f6 at 4 million ranges, by a model. It may be the 25 s that real machines showed after a member's return.

**What it takes.** Two ordinary faults. A follower that was cut off during a flood of changes does as well as an empty one.

**How it showed.** A majority was alive, and the new leader had every route, but it gave none out for 36 s.

**Cause.** A leader's first answer needs a watermark, and that waits until a majority has saved the routes. The only follower was importing
them one by one. A member that loads its own file was excused from the wait, but one that pulls from its peers was not.

**Fix.** A follower that is over 20,000 changes behind is excused, if the members that still pull make no majority without it. A member counts as pulling
only once it has done so in this term, so a leader that died silently is not waited for either. The wait is only for availability, so P3 is untouched.
With 600,000 ranges on 4 shared cores, the longest lookup in `bench all --events wiped-then-failover` fell from 2.3 s to 0.15 s, in one run of each.

**Not taken.** Excusing every follower that is far behind. In a flood both are, so the leader's death would then make every range report again.

**Cost.** If the new leader's disk is lost too before the follower has caught up, ranges must report before they get routes.

**Tests.** `TestRoutesGoOnWhenTheLeaderDiesJustAfterAFollowerWasWiped`, `TestRoutesGoOnWhenTheLeaderDiesJustAfterAFollowersLinkHealed`, and
`TestALaggardIsExcusedOnlyIfNoOtherCanTakeItsPlace`.
