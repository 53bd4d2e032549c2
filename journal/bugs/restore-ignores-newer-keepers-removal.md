# restore-ignores-newer-keepers-removal: a removal was still forgotten if its keepers had joined after the backup

**Status:** fixed.

**Found by** an independent attempt to break [an earlier fix](restore-beside-off-keepers-forgets-removal.md), by a model.

**How it showed.** The backup knew one node. Three more joined, and the first was removed. After a restore while all were off, it was back for good. 2 of 2 runs; the control passed.

**Cause.** The leader took removals only from the keepers that the restore had known of.

**Fix.** If the silent keepers could have settled a later roll, the recovery logs the version that it found. Any node that shows a later roll of an earlier generation then counts like those keepers.

**Cost.** After such a restore, two stolen certificates of keepers can invent a revocation or a drain at any time. A backup that has no roll at all regains only signed revocations.

**Test.** The cases "newer" of `TestWhoseWordALeaderTakesForAMissedRoll`.
