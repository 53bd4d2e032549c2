# gc-stops-silently-amid-handovers: frequent changes of leader stop garbage collection, and its alert cannot fire

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action, or repeated elections. Each term is shorter than a minute, or than the lifetime.

**How it showed.** The lifetime was 10 s, with a handover every 7 s. The safe point stood still for 70 s. `meridian_gc_overdue_seconds` never passed about 6, and `status` said HEALTHY. Only `meridian gc` said that the leader was new. 2 of 2 runs; control passed.

**Cause.** internal/placement/uptime.go, `logUptime` and `hasDeadlines`; read. The uptime is logged only while a deadline is set, or when the schedule advances. A leader that still awaits holds does not advance it. So each term begins at the same uptime, and `Overdue` never grows. MeridianFrequentElections would still fire.

**A fix, not yet tried.** A lifetime must count as a deadline, and samples must be taken during the wait. Dropping the new leader's wait would lose gateways' holds.

**Test.** `TestGCStopsSilentlyAmidHandovers`, which is marked as expected to fail.
