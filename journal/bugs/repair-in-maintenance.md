# repair-in-maintenance: one slow disk had a node's replicas replaced during its maintenance

**Status:** fixed.

**How it showed.** A node was put in maintenance for 30 minutes, and killed. Another node called itself slow, and 12 s later the first had lost
the replicas that they shared. No data was lost.

**Found by** run 9 of [the check](../runs/promise-check.md#repair-in-maintenance). It is also in 0.1.0.

**Cause.** The planner asked whether a range's survivors were at risk before it asked whether the absent node was in maintenance.

**Fix.** Maintenance comes first (`repairWaitFor`). The shorter wait stays outside maintenance: [early-repair](early-repair.md).

**Cost.** Such a range stays on two copies, one of them slow, until the maintenance ends.

**Tests.** `TestASlowSurvivorEndsNoMaintenance` in `internal/lab/sim/placesim`, and the check's scenario `slow-survivor`.

**Second reader.** `slow-survivor` passes on real processes. In the simulator, on three seeds, a dead node in maintenance lost no replica beside
a survivor that was slow, stalled, draining, dead or flapping.
