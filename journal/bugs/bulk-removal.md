# bulk-removal: removing a replica stopped its node, or crashed it

**Status:** fixed.

**How it showed.** Removing one replica of ten million rows stopped a node for over 5 s. A node that
returned after its repair panicked with "batch too large", and again at each start.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** `deleteData` deleted key by key, in the loop, into the turn's one batch.

**Fix.** A span with over 32 KiB of keys, or over 256 KiB of tables, is deleted by one range tombstone.
That is part of the turn's batch, so it is atomic with the removal of the replica, and cannot touch what
a later replica writes. All callers share it: removal, a copy, a split whose piece was removed, and a
rebuild. A long log is deleted in the same way. A compaction in the background then frees the space.

The reverse had the same cause (install-stall): a copy that replaced a replica waited in memory, and went
into the batch key by key. Every copy of over 256 KiB is now a table, with a range tombstone for the old
data. The batch that makes its replica is written as two more tables, and all three are ingested in one
step. So a crash no longer leaves a table without its replica either.

**What failed.** Pebble's excise would free the space at once, but it takes data from under open
snapshots, which reads and outgoing copies use. Ingesting the table just after the batch, and redoing
that after a crash, would leave a replica without data to a version that knows nothing of the redo.
Flushing the tombstone did not free the space on an idle node, which is why the compaction is asked for.

**Cost.** The space of a removed replica counts as used until its compaction has run. If the node stops
before that, it counts until Pebble compacts those tables by itself. Each large copy costs one more synced
write and a flush of the memtable, and one that replaces a replica needs disk instead of memory.

**Tests.** In `internal/store`: `TestRemovalAddsLittleToTheBatchAndSparesLaterWrites`,
`TestAnIdleDiskGivesBackTheSpaceOfARemovedReplica`,
`TestASnapshotOutlastsTheReplacementOfItsReplica` and `TestNoPowerCutIsTakenForDamageOrLeavesHalfABatch`.
At full size: `TestRemovingAFullReplicaDoesNotStopItsNode` and
`TestNodeThatReturnsAfterItsRepairDoesNotPanic`.

**Second reader.** Nothing was found. On real processes, a range of 1,000 to 60,000 raw keys of 100 bytes was moved off a node, which was killed within 50 ms
of the move's end. Half of the keys were deleted, and the range was moved back, with another kill within 0.4 s of that move's start. The node was then made leader, and
all keys were read, with 500 in each neighbouring range. In 12 rounds no deleted key came back, no other was missing, and no node exited by itself. A
thirteenth was not judged, since its deletion kept ending with an unknown outcome. Power cuts and ranges of full size were not tried.
