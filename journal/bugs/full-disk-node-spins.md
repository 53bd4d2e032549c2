# full-disk-node-spins: a storage node with a full disk burns a core and floods its log

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault: another file fills the node's disk

**How it showed.** With no load, the node used 75% of a core and logged 1,413 errors in 10 s. It did not stop. `ready` succeeded, and `status` said that any one storage node could still be lost, though it warned of little space. 2 of 2 runs; control passed.

**Cause.** Pebble's write-ahead log has its space already, so commits go on. A flush fails, and Pebble repeats it at once, without end. `diskOptions` (internal/store/engine/disk.go) sets no handler for background errors, and `pebbleLogger.Errorf` only logs. The log shows the failed tables; the rest was read. By reading, the loop hangs once four memtables are full.

**A fix, not yet tried.** After a failed flush or compaction, wait before the next and limit the log, or else stop the node. A node that cannot flush should not count as ready. Only silencing the log leaves the spinning. Any lasting write error takes the same path, also at a start (opening.go).

**Test.** `TestFullDiskNodeSpins`, which is marked as expected to fail.
