# long-split-key: a split at a long key made ranges that the coordinator could never know

**Status:** fixed. A range that an earlier version split at a key of over 256 KiB had no route for longer:
see [huge-bound](huge-bound.md).

**How it showed.** A gateway read absent keys of 15,000 bytes for 15 s, and the hot range was split at
one of them. `range split --key` did the same. Neither half ever had a route, so neither was repaired,
and a second dead node took their majority.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Only keys that are written had a limit. A key that was read could become a hot range's bound,
and the coordinator rejects a report with a bound of over 16 KiB.

**Fix.** A storage node cuts every key that it picks for a split to 8 KiB: by load, by size, or between
two bounds. The planner and PD's `SplitRegions` refuse a key of over 16 KiB, with a message. So does
`planSplit`, through which every split passes, so an older coordinator cannot order one either. TiKV's
`SplitRegion` and a rule's bounds had limits already. A split is not checked when it is applied, since
old and new replicas would then diverge.

For clusters that have such ranges already, the map now takes reports with bounds of up to 256 KiB. The
ranges get routes at their next reports, and are then repaired, moved and merged like any others. That
covers every key that fits on a command line. A copy's manifest has no room for much longer ones.

**What failed.** Two other ways to heal were weighed on paper. Nodes could merge the halves themselves,
but a merge needs every replica, and so fails just when a repair is due. Reports could carry shortened
bounds, but a scan would then be sent to a range that does not have its first key.

**Second reader.** Every source of a split key, and the arena's large chunks, were read again. Nothing was
found, and no new test was written.

**Cost.** A false route can be 16 times as large as before, within the same limits on all claims and on
the map. Until all members are upgraded, the older ones lack the routes that have long bounds.

**Tests.** `TestLookupsOfLongKeysLoseNoRange` and `TestASplitAtALongKeyLosesNoRange` in
`internal/lab/checks/safety`. `TestLongKeysThatAreReadGiveAShortSplitKeyBetweenThem` and
`TestANodeRefusesToSplitAtALongKey` in `internal/store`. `TestASplitAtALongKeyIsRefused` and
`TestRangesWithLongBoundsKeepTheirRoutesThroughAFailover` in `internal/placement`. To check the healing,
the second test was run with the refusals left out, at keys of 15,000 and 120,000 bytes. Both halves were
repaired, and outlived a second dead node.
