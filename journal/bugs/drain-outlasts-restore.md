# drain-outlasts-restore: `drain` says that nodes are emptied and removed, when a restore has only forgotten them

**Status:** fixed.

**How it showed.** Three nodes that were newer than the last backup held a range, and `meridian drain` was watching them. The members were lost, and
restored from that backup. The command printed "Emptied and removed nodes 12, 15 and 18", and exited with 0. All three still had their replicas, and
registered again as serving. Once their disks were discarded, `range recover` could rebuild the range only from nothing. That breaks
[promises](../../check/PROMISES.md) 61 and 76. Release 0.1.0 prints the same. With a backup that knew the nodes, the command failed, and nothing was lost.

It takes a coordinator that serves again within the 30 s for which the command waits for a leader, and a node that has not registered by its next
look. By reading, a `recover` from a log that is older than the node does the same.

**Found by** a tester, on real processes.

**Cause.** `progress` in `internal/cli/drain.go` looked for the nodes that were listed and not yet removed. So it took a node that was not listed
for a removed one. [plan-outlasts-restore](plan-outlasts-restore.md) had mended the like only for `range recover`.

`range move` had a sibling. It took a range that had yet to report after a restore for one that was merged away, and exited with 0 while the
replica was still on its node, in two runs of three. `range split`, `merge` and `transfer` share that code (`internal/cli/rangemove.go`).

**Fix.** `drain` fails if one of its nodes is not listed, since a removed node always is. The range commands go on watching if the ranges that cover
the keys include the one that was missing, or an older route. `maintenance start` fails if one of its nodes is no longer in maintenance.

**Cost.** `maintenance start` fails if its `--for` runs out before the leaders have moved.

**Second reader.** On real processes, the first case now ended with exit code 1 and all its data, twice. In four runs of four, `range move` waited
until its replica had moved. Two siblings were left, and are mended:

- `maintenance start` said that maintenance had begun, while its node led a range and was not in maintenance. That showed after a `maintenance end`,
  after a restore, and when its time ran out.
- `range move` still exited with 0 too early, in two runs of two, after a `recover` from disks older than the split that made its range. Two of the
  range's nodes were down, so the parent's old route covered the keys. With disks from after the split, the command went on waiting.

In 45 s of splits, merges and maintenance, followed by two drains, no command failed while it waited. With the members killed in turn, 15 times, three
range commands said that their move was forgotten, as a failover allows, and no drain or maintenance failed. By reading, `member replace` and
`member remove` have no such fault.

A third reader found no fault in those two mends, and one more sibling, which is mended. After a `recover` from disks older than the replica's arrival on its
node, `range move` took the old route for the result. It exited with 0 in two runs of two, and the replica stayed. With disks from after the arrival, it went on
waiting. A route with an earlier epoch now ends no wait. In two runs of the same case, the command then said that its move was forgotten, and exited with 1.

A fourth reader found that last mend sound, by reading. A range's epoch only rises, so the check refuses no true result, and a route of the same epoch has the
same replicas and bounds, so it ends no move or split. Its test fails without it. That reader reproduced two more siblings on real processes, each in two
runs of two. Both are mended:

- `range transfer` exited with 0 after a `recover`, by an old route of the same epoch from when its node last led. That node was dead. The route must now also
  be of no earlier Raft term. In three runs, the command then said that its move was forgotten, and exited with 1. A storage node that reports no terms gets no such check.
- `maintenance start` exited with 0 while its node led two ranges, after the restore of a backup that was taken while it waited. The maintenance outlasted
  the restore, and the command counted the leaders by routes that were not there yet. The coordinator now says if some of a node's ranges may have yet to
  report (`Planner.MayLeadMore`), and the command waits for them. In six runs, it never returned early. In one of those, one leader had not moved 8 s after planning was
  resumed, which was not explained. The cost is a longer wait while one of the node's ranges cannot report, or while any range cannot and the node has a
  leftover replica. With a leading member of 0.1.0, the command behaves as before.

A fifth reader found no fault in those two mends. On real processes, 9 `maintenance start` and 4 `range transfer` each ended well within a second: with no fault,
just after a restart of all members, with a dead node, for the dead node itself, and while three ranges of other nodes had no majority and had not reported.
For a node of those three ranges, maintenance was refused, as before. The `restore` and the `recover` were not run again.

**Tests.** `TestADrainDoesNotSucceedForANodeThatARestoreForgot`, `TestARangeThatARestoreForgotIsNotTakenForMergedAway`,
`TestARangeIsNotTakenForMergedIntoAnOlderRoute`, `TestAReplicaIsNotTakenForMovedByAnOlderRoute`, `TestALeaderIsNotTakenForTransferredByAnOlderRoute`,
`TestMaintenanceThatEndsDuringTheWaitHasNotBegun` and `TestMaintenanceWaitsForTheRoutesThatARestoreForgot` in `internal/cli`. Each fails without its fix.
`TestANodeMayLeadMoreUntilItsRangesHaveReported` in `internal/placement/planner` has the coordinator's part.
