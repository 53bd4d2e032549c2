# http-old-route: after `recover`, PD's HTTP API gave a route whose epoch had gone back

**Status:** fixed.

**How it showed.** A member that had missed three splits was recovered while the storage nodes were stopped. Lookups by gRPC and by
the Router were refused, but `/pd/api/v1/region/key/z` gave version 1, after version 4 had been given out. Nodes refuse such a route,
so no data was harmed.

**Found by** a tester, on real processes.

**Cause.** Those handlers read the map as the operator's views do, without the checks of a lookup. But PD's JSON cannot mark a route
as unreported.

**Fix.** Each of them that gives an epoch now goes through `Leader.Route` (`asRoutes` in `internal/api/pdhttp`).

**Cost.** After a recovery, a list in `pd-ctl` fails with 503 for as long as one of its ranges has not reported. `meridian range list`
still shows them all. Each page takes one more quorum check.

**Second reader.** The tester's case now gets 503. Every handler that gives an epoch was read, and goes through the checks.

**Tests.** `TestPDsHTTPAPIGivesNoRouteFromBeforeARecovery` in `internal/lab/checks/safety`.
