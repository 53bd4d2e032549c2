# copy-hides-read-error: a copy's sender hid its disk's read errors, so drains and repairs stalled

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (EIO in an old table of the leader) and a drain; two faults for a repair

**How it showed.** A drain moved nothing in 200 s. The sender logged none of 154 failed reads, and kept the lead. Both sound spares were barred, and `status` said to add nodes. It only called the sender's copies slow. 2 of 2 runs; control passed. With `DEAD=1 SPARES=s4`, a repair stalled for 170 s, and no warning named the sender (1 of 1).

**Cause.** Read. `endCopy` (internal/store/copy.go) treats an error from `cutChunks` like a broken connection. It logs at debug level, and retries. The same error in the node's loop stops the node. The planner's `fromFastSender` moves the lead only for repairs, after failures with two targets.

**Fix.** Failed reads of tables are caught under Pebble, whoever made them: a copy, a client, a measurement or a compaction. The node exits, and
[stays down while the table cannot be read](bad-block-forgotten.md). Mending only `endCopy` would have left the other readers.

**Cost.** A passing read error restarts the node.

**Tests.** `TestAReadErrorKeepsANodeDownOnlyWhileItLasts`.
