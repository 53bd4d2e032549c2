# unnamed-nodes-return: nodes that a rebuild gave up without naming them return after a restore

**Status:** fixed.

**How it showed.** A range moved to three nodes that were newer than the backup, and those were switched
off. After a restore, `meridian range recover` rebuilt the range, and gave up all nodes that it did not
know. The same backup was restored again, and every survivor answered. The three nodes were then switched
on, and acknowledged a write that the rebuilt range does not have. That breaks P4 even within its
assumptions.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Survivors store the nodes that a rebuild names, and tell a restored coordinator of them.
`GiveUpUnknown` in `internal/placement/givenup.go` is recorded only in the members' log, which a restore
takes back.

**Fix.** Every node that takes part in a rebuild stores its roll: who took part, and the ballot. Any other
node with a lower ID was given up. Heartbeats carry the roll, and the leader shuts out the nodes that it
excludes, as it does for a ban. `restore` and `recover` also copy it into the new log, so the old nodes
gain nothing by being heard before the survivors. One node's word is enough, because shutting out destroys
nothing, and ends when that node's certificate is revoked.

If every node that took part is down from before the restore until the old nodes are heard, those still
serve. See [no-witness-left](no-witness-left.md).

**Cost.** One new key on a storage node's disk, and new optional fields in surveys, heartbeats and node
records. Release 0.1.0 ignores them all, and a rebuild that it ran leaves no roll.

**Second reader.** The same loss was reached with two backups: the rebuild follows the restore of
the older, and the newer, which has the old nodes' records, is restored next. The leader heard them
before it first looked at the roll, and so spared them. The command now shuts them out in the log
that it writes (`TestNodesThatWereGivenUpUnnamedStayOutThoughTheBackupKnowsThem`,
`TestARestoreShutsOutTheRecordedNodesThatAMusterExcludes`). A thief that answers the command can so
keep every node out until it is revoked.

A roll also accused an honest node that had taken its ID before the rebuild and joined after it, and
a later recovery shut that node out. A roll that the log knows now counts only against nodes that
never registered in it (`TestANodeThatJoinedLateIsNotShutOutByARebuildThatTheLogKnows`,
`TestAMusterThatTheLogKnowsAccusesNoNodeThatTheLogHasLetIn`). The rest of that is
[roll-late-joiner](roll-late-joiner.md).

**Tests.** `TestNodesThatWereGivenUpUnnamedStayGivenUpAfterARestore` and
`TestEitherWayOfHearingASurvivorKeepsUnnamedNodesOut` in `internal/lab/checks/safety`, and
`TestAMusterAccusesExactlyTheOlderNodesThatItLeavesOut` in `internal/placement`.
