# deleted-tables-count-as-sound: a node whose tables were deleted went on confirming writes

**Status:** fixed.

**Found by** an independent check of the storage node's fixes, by a model.

**What it takes.** An operator deletes a running node's tables, but not its write-ahead log.

**How it showed.** 20 s later, with another node down, it confirmed a write. After its restart, that write could not be read while the third node was down.

**Cause.** A node [checks only that its log is still there](deleted-directory-counts-as-sound.md), and misses a table only when it opens it, or at its next start.

**Fix.** A wrapper of the file system remembers the tables, manifests and markers that Pebble has made and not removed (engine/inventory.go). Every 2
s the node compares them with its directory, and exits if one is gone. Asking Pebble for its tables was considered first, but that leaves out the
manifest and the markers. A write that is confirmed within those 2 s is no worse off than one from just before the deletion.

**Cost.** One listing of the directory every 2 s, outside the loop. A table that is overwritten in place is found only when it is read.

**Tests.** `TestADeletedFileIsMissed`, `TestANodeStopsOnceItsFilesAreGone`, and the ailment `deleted` of `TestSimulatorWithAnAilingNode`, with its
mutant.
