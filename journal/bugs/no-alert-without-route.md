# no-alert-without-route: keys without a route were down, and nobody was paged

**Status:** fixed.

**How it showed.** Two of a range's three nodes were dead, and the coordinator was restored. The range could not report, so its keys
had no route. `status` said so, but no paging alert fired, and the one that had been firing resolved. `range purge` did the same.

**Found by** a tester, on real processes. It is also in 0.1.0, and is what the fix of [forgotten-dead-node](forgotten-dead-node.md) left out.

**Cause.** The metrics counted only ranges that the map holds.

**Fix.** Once a storage node has registered, each span of keys without a route counts as a range whose availability is unknown.
`MeridianRangesUnknown` then fires, so the rules need no change.

**Cost.** That alert also fires if a new or restored cluster has no route for some keys for over a minute.

**Tests.** `TestKeysWithoutARouteCountAsUnknownInTheMetrics` in `internal/lab/checks/safety`.

**Second reader.** The first case, with `restore`, was run again on real processes. `promtool` fired `MeridianRangesUnknown` on the scrapes, before
and after `node remove`.
