# range-list-shows-old-load: `range list` showed a stopped range with a leader and a load

**Status:** fixed.

**Found by** [a model's attempt to break](../runs/breaking-lookups-and-refusals.md) the fix of [the dashboard](dashboard-shows-stale-state.md), on the real programs.

**How it showed.** Two of three storage nodes had been dead for over 15 s, and `status` said that no range was served. `meridian range list` gave
dead nodes as the leaders of three ranges of four, and up to 30 reads a second.

**Cause.** A range without a leader sends no report, so the range map keeps the last.

**Fix.** `range list` and `range hot` print "unknown" for the leader and the load of a range that is not known to be served, by the heat map's rule.
Their JSON keeps the last figures, and adds `"outdated": true`.

**Cost.** Each list reads the nodes' states once more. `range hot` still ranks such a range by its last load.

**Test.** `TestAStoppedRangeIsListedWithoutALeaderOrALoad`.
