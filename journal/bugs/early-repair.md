# early-repair: a range whose last copies are at risk is repaired before `repair_wait` is over

**Status:** fixed. The documents were wrong, and the planner is unchanged.

**How it showed.** In the simulator, a node died beside one that called itself slow. The replicas that they shared were replaced after a tenth
of `repair_wait`. The same happens if a survivor begins to drain, and beside a flapping survivor that one's replica is replaced after half of
the wait. The documents of 0.1.0 promised no repair within `repair_wait` or `rack_wait`.

**Found by** the reader who found [repair-in-maintenance](repair-in-maintenance.md).

**Cause.** The planner means to do so, and has since before 0.1.0.

**Why the planner stays so.** Such a range is one failing disk away from losing its majority, and a needless copy costs only bandwidth. Safety wins.
Use `meridian maintenance` or `meridian pause` where a node must keep its replicas.

**Fix.** [The runbook](../../docs/runbooks.md#meridianstoragenodesilent) states the shorter waits.

**Tests.** `TestASlowSurvivorShortensTheWaitToATenth` in `internal/lab/sim/placesim`.
