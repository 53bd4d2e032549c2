# forgotten-dead-node: one dead node that a restore forgot stops all its ranges

**Status:** open.

**How it showed.** A replica moved to a node that had joined after the backup. That node and the
coordinator were then lost, which is likely in a real disaster. After the restore the range never got a
route. `meridian node remove` said that there was no such node, `meridian range recover` falsely said
that it had been interrupted, `status` named nothing, and no alert fired.

**Cause.** A range does not report while one of its nodes is unregistered (`internal/store/report.go`,
`internal/placement/rangemap/report.go`), and a dead node never registers. Keys that have no route are in
no metric (`internal/api/adminserver/watch.go`).

**What may fix it.** Give such a node a record as a silent node, so that routes and repair need no
operator. That must be squared with [restore-before-rebuild](restore-before-rebuild.md). Keys without a
route need an alert.

**Tests.** `TestRangeWithAMajorityIsServedThoughARestoreForgotItsDeadNode` in
`internal/lab/checks/safety/restore_dead_node_test.go` is marked as expected to fail.
