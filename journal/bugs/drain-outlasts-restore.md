# drain-outlasts-restore: `drain` says that nodes are emptied and removed, when a restore has only forgotten them

**Status:** open.

**How it showed.** Three nodes that were newer than the last backup held a range, and `meridian drain` was watching them. The members were lost, and
restored from that backup. The command printed "Emptied and removed nodes 12, 15 and 18", and exited with 0. All three still had their replicas, and
registered again as serving. Once their disks were discarded, `range recover` could rebuild the range only from nothing. That breaks
[promises](../../check/PROMISES.md) 61 and 76. Release 0.1.0 prints the same. With a backup that knew the nodes, the command failed, and nothing was lost.

It takes a coordinator that serves again within the 30 s for which the command waits for a leader, and a node that has not registered by its next
look. By reading, a `recover` from a log that is older than the node does the same.

**Found by** a tester, on real processes.

**Cause.** `progress` in `internal/cli/drain.go` looks for the nodes that are listed and not yet removed. So it takes a node that is not listed
for a removed one. [plan-outlasts-restore](plan-outlasts-restore.md) mended the like only for `range recover`.

`range move` has a sibling. It takes a range that has yet to report after a restore for one that was merged away, and exits with 0 while the
replica is still on its node, as in two runs of three. The table that it prints is true. By reading, so do `range split`, `merge` and `transfer` (`request` in
`internal/cli/rangemove.go`). No test shows that.

**The smallest fix.** Fail if a node of the plan is not listed, since a removed node always is. With those five lines, in a trial, the test passed,
and the first case ended with exit code 1 and all its data. For the sibling, go on watching if the ranges that cover the keys include the same range.

**Tests.** `TestADrainDoesNotSucceedForANodeThatARestoreForgot` in `internal/cli` is marked as expected to fail.
