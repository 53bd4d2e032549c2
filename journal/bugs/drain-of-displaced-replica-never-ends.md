# drain-of-displaced-replica-never-ends: the drain of a replica that was repaired into another zone is accepted, and cannot end

**Status:** fixed.

**Found by** an independent attempt to break the fixes of placement, by a model.

**How it showed.** Under `--zones a=1,b=1,c=1`, zone c died and was repaired into a. The drain of the node that took the replica was accepted, and then no node could take it.

**Cause.** The dry run, as 7e223179 rewrote it, let a replica beyond its zone's count go to any zone. A drain does not move it into another zone that is full.

**Fix.** Such a replica counts only on nodes of its own zone, and of zones below their counts.

**Tests.** `TestADisplacedReplicaIsNotDrainedIntoAFullZone` and `TestADisplacedReplicaNeedsASpareOfItsOwn`.
