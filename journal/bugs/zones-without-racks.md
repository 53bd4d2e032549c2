# zones-without-racks: `status` said that any zone could be lost, but not a rack

**Status:** fixed.

**Found by** [an independent trial](../runs/breaking-nodes-and-agents.md), by a model.

**How it showed.** The storage nodes had a `zone` label and no `rack`. `status` said that the cluster could lose any zone, and could not afford to lose a rack.

**Cause.** All nodes without a rack counted as one rack, although a rack lies within one zone. The keepers and notaries were already judged zone by zone.

**Fix.** The replicas are judged in the same way, by `outage.RackOf`.

**Cost.** None. Nodes of one zone that name no rack still count as sharing one.

**Tests.** `TestNodesInThreeZonesShareNoRackThoughTheyNameNone`, and its control, `TestNodesOfOneZoneMayShareARackIfTheyNameNone`.
