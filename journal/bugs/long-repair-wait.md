# long-repair-wait: with a `repair_wait` of a day, a dead replica on a live node is never replaced

**Status:** fixed.

**How it showed.** In the placement simulator, with `repair_wait=24h`, a replica had been down for 23 hours.
Its range reported again, and the planner then said that repair would begin in 5 h 48 min. Every range
reports twice an hour, so that time would never have come.

**Found by** the review of 0.1.0, as a [lead](../leads.md#leads-that-may-hang).

**Cause.** The range map kept a replica's down time in 16 bits, which stop at 18.2 hours.

**Fix.** It has 32 bits. Reports and files already held it as a varint.

**Cost.** 8 more bytes for each replica in the map, or 15 MB at full size. A member of 0.1.0 reads a longer
time modulo 65,536 s.

**Tests.** The transcript `repair-after-a-day` in `internal/placement/planner/testdata`.

**Second reader.** The fix broke `meridian range list` of release 0.1.0. That command rejects a whole answer
in which `down_seconds` is above 65,535, and says that the member gave none. So `down_seconds` stops there
again in the admin API, while the planner keeps the true time
(`TestTheFirstReleaseCanReadARangeWhoseReplicaHasBeenDownForADay`). This was shown with the real command and
a made-up answer. Nobody has waited for 18 hours on real processes.
