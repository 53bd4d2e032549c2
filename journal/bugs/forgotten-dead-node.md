# forgotten-dead-node: one dead node that a restore forgot stops all its ranges

**Status:** fixed.

**How it showed.** A replica moved to a node that had joined after the backup. That node and the
coordinator were then lost, which is likely in a real disaster. After the restore the range never got a
route. `meridian node remove` said that there was no such node, `meridian range recover` falsely said
that it had been interrupted, `status` named nothing, and no alert fired.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A range does not report while one of its nodes is unregistered (`internal/store/report.go`,
`internal/placement/rangemap/report.go`), and a dead node never registers. Keys that have no route are in
no metric (`internal/api/adminserver/watch.go`).

**Fix.** The wait itself is right, since the dead node may be the only witness of a rebuild
([restore-before-rebuild](restore-before-rebuild.md)). It is now visible, and has an end. Heartbeats list
the silent nodes that ranges wait for, with or without a record. `status` says who waits for whom and
prints the command, and MeridianStorageNodeAwaited fires. `meridian node remove` accepts a node that has
no record, if another waits for it. The node is recorded as lost, so its ranges report and are repaired,
and it is taken back if its disk turns up. That also ends the wait of peers that have rebooted.

**What failed.** Giving the node a record automatically, so that no operator is needed. The range would
then serve beside one that was rebuilt on that node.

**Cost.** The operator must run one command. The alert's summary has new words.

**Second reader.** The new list was read as a thief would use it. Awaited nodes that have no record
now reached the metrics and the printed command, and one heartbeat could invent 262,144 of them. At
most 1,000 are now listed in all (`TestAThiefCannotFillTheStatusWithInventedNodes`). Torture with
emptied, removed and added nodes across restores met no wait for a forgotten node.

**Tests.** `TestRangeWithAMajorityIsServedThoughARestoreForgotItsDeadNode`,
`TestARangeOutlivesADestroyedNodeThatARestoreForgot`,
`TestARebootedRangeOutlivesADestroyedNodeThatARestoreForgot` and
`TestSomeAlertFiresWhileNoKeyIsServedAfterARestore` in `internal/lab/checks/safety`.
