# raised-rule-breaks-spread-in-maintenance: beside an absent replica, a raised rule breaks its spread and a lowered one stalls

**Status:** fixed.

**Found by** a model's reading of the planner, and shown on real processes by an independent check, by a model.

**How it showed.** With a node stopped for maintenance, `--replicas 5 --spread rack` put a new replica in that node's rack. A repair did the same beside
a second absent replica. And going from five replicas to three stalled while two of the nodes were in maintenance.

**Cause.** `refusal` kept a new replica apart from live voters only. The choice of a voter to remove did not ask `safe`, which then refused it again and again.

**Fix.** A hard spread counts every voter but the one that is replaced. A repair that finds no node tries the range's other lost replicas. The voter to remove is chosen among those that `safe` allows.

**What the first fix got wrong.** `TestRandomOrders` found three faults in it. A range without a majority beside a silent zone made the planner panic.
A lowered rule dropped the only replica in a rack, if that was the only safe choice; it now waits. And a range with too few voters gave up a repair
into the lost replica's own rack, and was then forgotten until its next report. The two replicas are now swapped, and such a range is reviewed again.

**Tests.** `TestARaisedRuleKeepsItsSpreadFromAnAbsentReplica`, `TestAHardSpreadLetsEitherLostReplicaBeRepaired` and `TestALoweredRuleIsMetBesideMaintenance`.
