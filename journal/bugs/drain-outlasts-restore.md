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
the keys include the one that was missing.

**Cost.** None.

**Tests.** `TestADrainDoesNotSucceedForANodeThatARestoreForgot` and `TestARangeThatARestoreForgotIsNotTakenForMergedAway` in `internal/cli`.
