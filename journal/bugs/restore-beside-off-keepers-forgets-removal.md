# restore-beside-off-keepers-forgets-removal: a restore beside switched-off keepers forgets that a node was removed

**Status:** fixed.

**Found by** a trial of what an earlier fix had left out, by a model.

**What it takes.** A node is removed after the backup. The members' disks are lost, and the backup is restored while the storage nodes are off, and are named in `--switched-off`.

**How it showed.** Once all nodes ran again, the removed one was back in the cluster, without replicas. If they were started before the restore, it stayed removed.

**Cause.** The new leader [took back only the revocations](restore-overwrites-later-roll.md) of a roll that the restore had missed.

**Fix.** A recovery logs which keepers it did not hear. The leader reads each once it is back, even if it is no keeper any more, and logs that roll's removals before it replaces it (`roll/missed.go`).
Placement drains those nodes, and `undrain` refuses. A roll with a forgotten rebuild is left to the witnesses, and so is a disk that was named as lost.

| other options | why not |
|---|---|
| Giving the node up at once | It may hold a range's deciding replica by then. |
| Registering no node until most keepers are read | Those may be off for good, and `range recover` needs nodes to register. |

**Cost.** The node is in the cluster until its drain ends, which takes seconds unless it has been given replicas.

**Tests.** `TestWhoseWordALeaderTakesForAMissedRoll` in `internal/roll`, and `TestANodeWhoseRemovalARestoreHasMissedIsRemovedAgain` in `internal/placement`.
