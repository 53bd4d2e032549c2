# slow-flicker: nodes that were slow in turn passed their leaders round without end

**Status:** fixed.

**How it showed.** Torture ran on a machine whose cores and disk were saturated. For a minute after its last
fault, one range or another had no replica that served. The planner's log showed each range's leadership
being transferred about every 0.5 s, from whichever of the three nodes was slow to one that was not.

**Found by** `TestMemberChangesClonesAndHostilePeersShowNoViolation`, which failed once.

**Cause.** A node calls itself slow while its average time for a sync is above one threshold, and the planner
went by the latest heartbeat alone (`internal/placement/planner/health.go`).

**Fix.** A node counts as slow until it has not said so for 15 s. Nodes that are slow in turn are then all
slow, and no leader moves.

**Second reader.** The syncs of three real nodes were delayed in turn, for 4 s each. Under 0.1.0, 15 to 26
of 30 leaders moved in every turn. Now none moved after the first two turns, and they were balanced again 25 s
after the last. The price is that a node which stays slow keeps its leaders while the others are slow now and then.

**Cost.** A node that has recovered gets leaders and replicas back 15 s later.

**Tests.** The transcript `flickering` in `internal/placement/planner`.
