# restore-old-address: after a restore, a running node kept the address and labels of the backup

**Status:** fixed.

**How it showed.** A storage node moved to a new address after the backup, and ran on through the restore. It was listed
as up at its old address, and was given leaders. A new gateway could not reach those ranges, while `status` said that
all keys were served. A node whose rack had changed was listed in the old one.

**Found by** a tester, on real processes.

**Cause.** A running node registered again only if the coordinator had no record of it.

**Fix.** Before its first heartbeat in a new generation, a node reads its record, and registers again if that differs
(`correctRecord` in `internal/store/session.go`). It sends no heartbeat until that has succeeded, so two nodes that
have changed places are not each other's obstacle.

**Cost.** One more call from each node after a restore or a recovery, and at each later start. A node of release 0.1.0
must still be restarted.

**Second reader.** A node that had taken another's former address was listed rightly, on real processes. The fix
had a bug of its own. A superseded process that woke after a restore was refused when it registered, and so never
sent the heartbeat whose answer stops it. Only its peers could tell it. It now takes that from its record
(`TestASupersededProcessThatWakesAfterARestoreStops`).

A node that had taken the former address of a running node of release 0.1.0 was refused for as long as that one was heard. It sent no
heartbeat, and on real processes the range that it led had no route until the other was restarted. After a restore, a known node is
now given an address at which it answers the probe under its own ID (`admit`), and in a rerun the range was served.

The next reader tried to get a starting node in by that rule. In a restored cluster of real processes, a node came back at once to the
address of its stand-in, and displaced it as before. Only a node that holds an incarnation answers under its ID.

**Tests.** `TestRunningNodesCorrectTheirAddressesAfterARestore` in `internal/lab/checks/safety`, and
`TestARunningNodeCorrectsItsAddressThoughAnotherIsStillListedThere` in `internal/placement`.
