# restore-beside-off-keepers-forgets-removal: a restore beside switched-off keepers forgets that a node was removed

**Status:** open.

**Found by** a trial of what an earlier fix had left out, by a model.

**What it takes.** A node is removed after the backup. The members' disks are lost, and the backup is restored while the storage nodes are off, and are named in `--switched-off`.

**How it showed.** Once all nodes ran again, the removed one was back in the cluster, without replicas. If they were started before the restore, it stayed removed.

**Cause.** The new leader [takes back only the revocations](restore-overwrites-later-roll.md) of a roll that the restore has missed.

**A fix, not yet tried.** Take back removals too. The node may have served in the new generation by then, so none may register before over half of those keepers have been read.

**Test.** `TestRestoreBesideOffKeepersForgetsRemoval`, which is marked as expected to fail.
