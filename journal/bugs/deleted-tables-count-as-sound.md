# deleted-tables-count-as-sound: a node whose tables were deleted goes on confirming writes

**Status:** open.

**Found by** an independent check of the storage node's fixes, by a model.

**What it takes.** An operator deletes a running node's tables, but not its write-ahead log.

**How it showed.** 20 s later, with another node down, it confirmed a write. After its restart, that write could not be read while the third node was down.

**Cause.** A node [checks only that its log is still there](deleted-directory-counts-as-sound.md), and misses a table only when it opens it, or at its next start.

**A fix, not yet tried.** Check the tables and the manifest regularly too, and stop if one is gone.

**Test.** `TestDeletedTablesCountAsSound`, which is marked as expected to fail.
