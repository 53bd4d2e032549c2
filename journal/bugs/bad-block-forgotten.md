# bad-block-forgotten: a node that had exited on a bad block restarted as sound, and was never repaired

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault, four damaged bytes in one table. The node restarts after 1 s, as in deploy/meridian-store.service.

**How it showed.** The node exited on that block, as documented, three or four times. Each time it came back as current. Over 30 s later, with `repair_wait` at 10 s and a spare node, it still had the damaged replica. `status` said HEALTHY, and that any storage node could be lost. Reads were right. 2 of 2 runs; control passed.

**Cause.** `pebbleLogger.Fatalf` (internal/store/engine/disk.go) exits and records nothing. `checkDirectory` (damage.go) reads no data blocks. So only the log tells of the damage. This was read.

**Fix.** Before it exits, the node leaves an empty file beside the table. The next start reads every block of that table, and refuses to go on if it
still cannot (engine/faults.go). So `status` warns, and repair follows. An error that has passed is forgotten, and nothing is deleted.

**Cost.** One bad block takes the whole node out, and not one replica. If some range has no majority without it, the operator deletes the note, as the
message says.

**Tests.** `TestABadBlockIsRememberedUntilItsNoteIsDeleted`.
