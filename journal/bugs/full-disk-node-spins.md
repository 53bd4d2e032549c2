# full-disk-node-spins: a storage node with a full disk burned a core and flooded its log

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault: another file fills the node's disk

**How it showed.** With no load, the node used 75% of a core and logged 1,413 errors in 10 s. It did not stop. `ready` succeeded, and `status` said that any one storage node could still be lost, though it warned of little space. 2 of 2 runs; control passed.

**Cause.** Pebble's write-ahead log has its space already, so commits go on. A flush fails, and Pebble repeats it at once, without end. `diskOptions` (internal/store/engine/disk.go) sets no handler for background errors, and `pebbleLogger.Errorf` only logs. The log shows the failed tables; the rest was read. By reading, the loop hangs once four memtables are full.

**Fix.** A flush or a compaction that fails ends the process, as a failed commit always did (engine/faults.go). That holds during a start too. Passing
the error to the loop was the first idea, but the loop may be waiting for that very flush.

**Cost.** A node now also stops for a passing error in the background, until its supervisor starts it again. If most disks of a range are full, it
serves no reads either.

**A second reading,** by a model, found that a lack of file descriptors ended the process too, which callers can cause. It no longer does. It also asked about a compaction that lacks room
while flushes still work. That stays fatal: each try fills the disk under the flushes, and without compactions writes hang in the end.

**Tests.** `TestAFlushThatFindsTheDiskFullEndsTheProcess`, and the ailment `full` of `TestSimulatorWithAnAilingNode`, with its mutant.
