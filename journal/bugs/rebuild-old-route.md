# rebuild-old-route: `range recover` rebuilt from an abandoned replica, and deleted the current one

**Status:** fixed.

**How it showed.** A member and a storage node were switched off, and the range moved to another node.
After a disaster the operator ran `recover` on that member, and then `range recover`. The range came
back from the replica that it had long given up, and the one with every write was deleted.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** To keep a stolen certificate from offering a false replica, the plan believed only the nodes
that the route names. It did so however old the route was.

**Fix.** A stale route that this leader cannot show to be the latest given out, as after `recover`, now
counts like a missing one: all nodes are asked and believed, and the keys need `--accept-total-loss`.
Any other route can still lack a replica. If an unnamed node has a later one, that is taken where all
nodes share a certificate. Otherwise the command refuses, and names the node and both remedies.

Two siblings, both suspected earlier, were shown on the plan and fixed.

- Writes that follow a merge are in the target's log. The source's keys were chosen by the source's log,
  and so could come from a node that lacked those writes. A survey now gives a sealed source the position
  of its target's log, if that proves the merge, and a rebuild of the source replays that log too.
- A leader takes seconds to miss a follower that was sealed behind a split. Its keys counted as served,
  and the follower that it needed was deleted. A leader now names its followers, and if one is sealed its
  keys are rebuilt too, from the best log.

**What failed.** Believing every node whenever a route is stale. After any failover, a thief could then
have had the true replica deleted.

**Second reader.** The plan was read, the tests were run, and a range that had no route was rebuilt after
`node remove` of its majority ([remove-unrouted](remove-unrouted.md)). Nothing was found. The two siblings
were not attacked.

**Cost.** After `recover`, `range recover` always needs `--accept-total-loss`, as after `restore`, and
there a thief's replica is believed. A thief has one more way to hold the command up, and is named. A
survey's answer has two new optional fields, which old programs ignore.

**Tests.** `TestRebuildTakesTheLatestReplicaThoughTheRouteIsOld` in `internal/lab/checks/safety`.
`TestALaterReplicaThatTheRouteDoesNotNameIsNotDeleted`,
`TestAnOldRouteDoesNotShowThatItsSurvivorIsCurrent` and `TestThePlanTakesEachKeyFromItsBestSurvivor` in
`internal/placement/rebuild`. `TestTheSourceOfAMergeIsRebuiltWithTheWritesInItsTargetsLog` and
`TestASurveyNamesTheFollowersThatALeaderCountsOn` in `internal/store`. The two siblings have no test with
real processes.
