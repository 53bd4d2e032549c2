# heartbeat-lists: one certificate's heartbeats filled the leader

**Status:** fixed.

**How it showed.** One heartbeat from each of 100 nodes made the leader keep 1.2 GB. One certificate may
have 2,000 nodes.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The leader keeps the lists in each node's last heartbeat, of up to 262,144 IDs each
(`internal/pdext/serving.go`), and charged them to nobody.

**Fix.** The nodes of one certificate may list 8,388,608 IDs together, which take 64 MiB
(`internal/placement/serving.go`). A heartbeat that would go beyond that fails. Dropping only its lists
would give a node its lease while its bans went unheard.

**Cost.** Nodes that share one certificate can lose their leases if they have over four times the replicas
of the design's size. A heartbeat whose lists have grown costs a walk over the table of nodes.

**Tests.** `TestOneStoreCertificatesHeartbeatsDoNotFillTheLeader` in
`internal/lab/checks/safety/node_flood_test.go`.

**Second reader.** The code was read, and the test run again. A heartbeat whose lists do not grow is never refused, and
the other lists in a heartbeat have bounds of their own. The lists of dead nodes count until the next leader. Nothing was found.
