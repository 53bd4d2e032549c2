# gc-stops-silently-amid-handovers: frequent changes of leader stop garbage collection, and its alert cannot fire

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action, or repeated elections. Each term is shorter than a minute, or than the lifetime.

**How it showed.** The lifetime was 10 s, with a handover every 7 s. The safe point stood still for 70 s. `meridian_gc_overdue_seconds` never passed about 6, and `status` said HEALTHY. Only `meridian gc` said that the leader was new. 2 of 2 runs; control passed.

**Cause.** internal/placement/uptime.go, `logUptime` and `hasDeadlines`; read. The uptime is logged only while a deadline is set, or when the schedule advances. A leader that still awaits holds does not advance it. So each term begins at the same uptime, and `Overdue` never grows. MeridianFrequentElections would still fire.

**Fix.** While there is a lifetime, a leader logs the uptime whenever 2 s and an eighth of its term are missing from the log. A new leader that finds no sample takes one during its wait. So short terms count, `meridian_gc_overdue_seconds` grows, and the first leader that lasts catches up. The safe point still stands while no leader has had the time to hear the gateways' holds, since moving it would end running transactions.

**Not taken.** Treating the lifetime like other deadlines would have every cluster write to its log every 2 s, for ever.

**Cost.** About 50 small entries in the first hour of a term, and hardly any later. A change of leader still loses up to 3 s, or an eighth of the term.

**Test.** `TestShortTermsCountTowardsTheLifetime`.
