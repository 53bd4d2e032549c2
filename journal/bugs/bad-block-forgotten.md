# bad-block-forgotten: a node that has exited on a bad block restarts as sound, and is never repaired

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault, four damaged bytes in one table. The node restarts after 1 s, as in deploy/meridian-store.service.

**How it showed.** The node exited on that block, as documented, three or four times. Each time it came back as current. Over 30 s later, with `repair_wait` at 10 s and a spare node, it still had the damaged replica. `status` said HEALTHY, and that any storage node could be lost. Reads were right. 2 of 2 runs; control passed.

**Cause.** `pebbleLogger.Fatalf` (internal/store/engine/disk.go) exits and records nothing. `checkDirectory` (damage.go) reads no data blocks. So only the log tells of the damage. This was read.

**A fix, not yet tried.** Remember the damage across the restart. Then have that replica replaced, or refuse to start, so that `status` warns and repair follows. Do not record a passing read error as damage. Never delete the directory, whose other ranges may be last copies.

**Test.** `TestBadBlockForgotten`, which is marked as expected to fail.
