# restore-before-rebuild: a restore takes back storage nodes that a rebuild had given up

**Status:** fixed. A range that lost all of its nodes, while every node that took part in its rebuild is
down, is an open bug of its own: [no-witness-left](no-witness-left.md).

**How it showed.** Two of a range's nodes were cut off, and `meridian range recover` rebuilt the range on
the third. The coordinator was then restored from a backup that was older than the rebuild, and heard the
two old nodes before the survivor. Writes were missing, deleted keys returned, and a bank whose total was
24,000 read 24,002. That breaks P4.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The backup knows nothing of the rebuild, and only the survivor can tell of it. The restored
coordinator confirms the old nodes although their range names a node that this generation has not heard
(`internal/store/bancheck.go`, `internal/placement/givenup.go`).

**Fix.** After the first generation, a range neither serves nor reports until each of its other nodes is
accounted for (`internal/store/witness.go`). Either that node has answered a probe in this generation, or
the coordinator has logged that it heard the node and acted on its bans, or the node has been given up.
Reports wait too, since a repair would take the witness out of the range. A survivor that returns after
the old nodes were heard stays unaccounted for, so their range stays stopped, also after a failover. A
node that the backup lists as lost, but free to return, is waited for too, even if an empty node is heard
at its address ([unmounted-witness](unmounted-witness.md)).

The wait has no timeout. `status` says who waits for whom, an alert fires, and `node remove` ends it
([forgotten-dead-node](forgotten-dead-node.md)).

**What failed.** Waiting for every node of the cluster would cover more, but one dead node would then stop
all keys, and `TestAnOldBanDoesNotStopNodesThatHaveServedSince` requires service in such a case.

**Cost.** A storage node that is down across `restore` or `recover` now stops its ranges until it returns
or is removed, unless the group is back within 40 s. They used to serve at once. PD's `Store` has a new
field, heartbeats a new list, and node records two new keys. Release 0.1.0 ignores them, so the rule holds
once both sides are upgraded.

**Second reader.** Torture was run with storage nodes under `recover` and `restore`. It found that a
node which died just before a recovery stopped its ranges (`--faults recover,stays-dead`), so the
wait is now skipped where that is safe. A rebuild outlasts a lease, so a node whose lease outlasted
the old generation, by its own clock and by the time in the new generation's number, keeps its
account of its peers (`TestAPromptRestoreDoesNotWaitForADeadNode`,
`TestAnAccountPassesOnlyUnderALeaseThatOutlastsTheGeneration`). After a longer outage, or a restart
of the node, the harmless case cannot be told from this bug, so the range waits. Torture runs no
`node remove` for that, and would call it a violation of liveness.

The remedy could also start the old range. If the old nodes were heard first, and others then told
of the rebuild, `status` advised removing the dead survivor, and that was carried out. It is now
refused unless the old nodes are removed too, and neither a stand-in nor the end of a drain ends
such a wait (`TestGivingUpAWitnessDoesNotStartARangeThatOthersSayWasRebuilt`,
`TestAWitnessIsNotGivenUpWhileAnAccusedNodeWaitsForIt`). If the survivor is given up before any such
node is heard, that is [no-witness-left](no-witness-left.md).

A further reader checked the skipped wait against two recoveries in a row, a suspended node and an
interrupted rebuild, by reading, and found no fault. It does lean on the old group being dead
([recover-unreached-majority](recover-unreached-majority.md)).

A pair that was suspended with its clocks still waits
(`TestASuspendedPairWaitsForItsWitnessAfterARestore`). Restores and a rebuild also worked with a member
or storage nodes of 0.1.0. With 20,000 ranges on 12 nodes, one of them dead, every range had its route
8 s after a prompt restore, and 4 s after the `node remove` that a late one needs.

**Tests.** `TestTwoGroupsAfterARestoreFromBeforeARebuild`,
`TestNodesThatWereGivenUpDoNotServeAfterARestoreFromBeforeTheRebuild` and
`TestAWitnessThatTheBackupListsAsLostIsWaitedFor` in `internal/lab/checks/safety`, and `witness_test.go`
in `internal/store` and `internal/placement`, with mutants. In the model,
`rebuild/old-no-witnesses` fails under the old rule.
