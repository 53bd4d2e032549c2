# maintenance-without-routes: maintenance was allowed for any nodes while routes were missing

**Status:** fixed.

**How it showed.** While ranges had no routes, as just after a restore, `maintenance start` accepted nodes that held a
majority of a range.

**Found by** a tester, once, on real processes.

**Cause.** The command goes by the routes alone.

**Fix.** While some keys have no route, it refuses a node that says that it has more replicas than the routes show. The
estimate of a drain is too low at such a time as well. That was left, since a drain takes no step that costs a majority.

**Second reader.** A node that had yet to send the leader a heartbeat counted as having no replicas, and was accepted. It
is now refused too, until it has been heard or counts as silent. This was shown in one process only.

**Tests.** The two in `internal/placement/maintenance_test.go`.
