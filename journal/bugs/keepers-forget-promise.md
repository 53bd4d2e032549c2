# keepers-forget-promise: keepers on old disks forgot a recovery's promise, and two groups gave timestamps

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** While `recover` waited, two keepers restarted on disks from before their promise. The old majority renewed its roll with them, and later gave a timestamp 2 s below the new group's.

**Cause.** A keeper writes before its node has joined, so the node's rollback marker did not cover it.

**Fix.** The keeper has a marker of its own, with all of its holding (`rollkeeper/marker.go`). A disk that has lost a promise gets it back. One that has lost a roll takes none below it, and says so until it has caught up.
It then vouches for no log, and a recovery counts such keepers as silent if they could hide a roll.

**Cost.** One write to memory for each roll.

**Tests.** `TestAKeeperOnAnOldDiskIsBoundByWhatItForgot` and `TestKeepersWhoseDisksAreKnownToBeOldCannotHideARoll`, each with a mutant.
