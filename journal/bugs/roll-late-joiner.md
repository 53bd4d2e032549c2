# roll-late-joiner: a restore shuts out a healthy node that joined after a rebuild

**Status:** fixed.

**How it showed.** A new node took its ID, was refused for a wrong `--advertise`, and was stopped. It joined
after a `range recover` of other nodes, and got replicas. After a later restore it was refused for good as
a node which that rebuild had given up, and its ranges had no route. If it was heard first, `status`
falsely warned of two groups. That breaks P8 and P9.

**Found by** a tester, on real processes.

**Cause.** A rebuild's roll excludes every older ID that is not on it
([unnamed-nodes-return](unnamed-nodes-return.md)). But the coordinator let a node that had only taken its
ID join under that ID later (`internal/placement/givenup.go`).

**Fix.** A node that has never run, and has no record, is told to take a new ID if its own is older than
the last rebuild or than the generation. It does so by itself. Besides, a roll that the log knows counts
only against nodes that never registered in it.

**Second reader.** The first case now passes on real processes. By reading, a node empties its disk for
a new ID only if it has never run, and has neither a layout nor the first range. Nothing was found.

**Cost.** One new optional number in a node's identity and in its registration. If release 0.1.0 gave or
took the ID, or lets the node join, the node keeps it. A restore from before the rebuild can then still
shut the node out, and it must be removed.

**Tests.** `TestANewNodeWhoseIDIsOlderThanARebuildIsToldToTakeAnother` in `internal/placement`.
`TestANodeThatJoinedLateIsNotShutOutByARebuildThatARestoreForgot` and
`TestANodeThatJoinedLateIsNotShutOutByARebuildThatTheLogKnows` in `internal/lab/checks/safety`.
