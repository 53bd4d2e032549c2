# copy-grants: the grants for copies can keep a repair from finishing

**Status:** fixed.

**How it showed.** [The grants for copies](../copy-grants.md) brought four regressions. In the simulator,
a copy of 90 s never ended while the coordinator was away for 30 s in every 77. Nodes that list no
copies, like those of the last release, ran at 80 MB/s under a budget of 40. One node that found each new
leader late doubled the time of a repair in which it had no part. And on real nodes, a command with a
rate of 0, which means no limit, began no copy.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A grant that lapses cancels its copy, and does not pause it (`internal/store/leader.go`). A
new leader believes an empty list of copies, and charges a node that it has not heard with its whole
budget (`internal/placement/planner/takeover.go`). A rate of 0 grants nothing
(`internal/store/grant.go`).

**Fix.** A lapsed grant pauses its copy. The copy ends only once the coordinator has accepted 30 s of
heartbeats without renewing it, so nothing changes for a copy that the planner has given up. Nodes send their
list of copies even if it is empty. One that sends none is taken to use its whole budget until it counts no
copy, for up to a minute. An unheard node is charged only if a recipient names it, or another node has yet to
list its copies. And a rate of 0 is a grant.

Two more causes showed on the way. The unheard node made its rack count as silent, which suspended the repair
of a node that had died long before. That wait now covers only nodes that went with the rack. And a listed copy
was charged at its throttled rate until it was adopted, so further copies took the difference. It is now
charged a slot's rate.

**What failed.** A paused copy was first resumed with a reservation for its range's present size. Seed 510070
of `TestBudgetsHoldWhileCopiesAreOutOfSight` had a range that had shrunk meanwhile. The sender now gives the
copy's own size.

**Cost.** A paused copy keeps its snapshot and its unfinished file, and no budget counts those. Only the limit
of 8 copies for each node bounds them. An unheard node that really was sending still holds its whole budget.

**Tests.** `TestRepairFinishesThoughOutagesOfTheCoordinatorRecur`, `TestOneUnheardNodeDoesNotHaltRepair` and
`TestBudgetsHoldAfterAFailoverThoughNodesListNoCopies` in the placement simulator, and
`TestCopyPausesWhileTheCoordinatorIsAway` and `TestCommandWithoutARateLetsACopyBegin` in `internal/store`.
`TestACopyGoesOnAfterEachOutageOfTheCoordinator` uses real processes, and runs only when named.

**Second reader.** Only a new grant or a count of heartbeats ended a pause, and both were looked at
only while the learner lacked a grant and the range was awake. If the learner caught up from the log
beside the copy, and was promoted or the range quiesced, the copy stayed paused for good. It kept a
snapshot and a slot at each node, and blocked later copies of the range to that node. Such a copy
now ends (`isPausedForGood`). This was found by reading, and `TestAPausedCopyEndsOnceItNeedsNoGrant`
sets the state up by hand. By reading, a recipient of release 0.1.0 takes the empty chunks of a
pause.

A further reading found one case left. If the grant lapsed in the very tick in which the range
quiesced, the copy was paused and never looked at again. It now ends in that tick
(`TestACopyIsNotLeftPausedByARangeThatQuiesces`, also set up by hand). A copy whose range quiesces
while the grant still lasts is not paused at all, and runs to its end at the granted rate.
