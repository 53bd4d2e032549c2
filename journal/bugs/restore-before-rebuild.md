# restore-before-rebuild: a restore takes back storage nodes that a rebuild had given up

**Status:** open.

**How it showed.** Two of a range's nodes were cut off, and `meridian range recover` rebuilt the range on
the third. The coordinator was then restored from a backup that was older than the rebuild, and heard the
two old nodes before the survivor. Writes were missing, deleted keys returned, and a bank whose total was
24,000 read 24,002. That breaks P4.

**Cause.** The backup knows nothing of the rebuild, and only the survivor can tell of it. The restored
coordinator confirms the old nodes although their range names a node that this generation has not heard
(`internal/store/bancheck.go`, `internal/placement/givenup.go`).

**What may fix it.** In a new generation, the coordinator's word should count for a range only once each
of the range's other nodes has been heard or removed. That must be squared with
[forgotten-dead-node](forgotten-dead-node.md), which is about waiting too long for such a node.

**Tests.** `TestTwoGroupsAfterARestoreFromBeforeARebuild` in
`internal/lab/checks/safety/rebuild_assumptions_test.go` is marked as expected to fail.
