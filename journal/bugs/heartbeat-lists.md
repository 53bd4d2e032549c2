# heartbeat-lists: one certificate's heartbeats fill the leader

**Status:** open.

**How it showed.** One heartbeat from each of 100 nodes made the leader keep 1.2 GB. One certificate may
have 2,000 nodes.

**Cause.** The leader keeps the five lists in each node's last heartbeat, of up to 262,144 IDs each
(`internal/api/pdext/serving.go`), and charges them to nobody.

**What may fix it.** Give each certificate one budget for all its nodes.

**Tests.** `TestOneStoreCertificatesHeartbeatsDoNotFillTheLeader` in
`internal/lab/checks/safety/node_flood_test.go` is marked as expected to fail.
