# dropped-log-space: deleted values kept their disk space in the log

**Status:** fixed.

**How it showed.** `TestDeleteRangeGivesTheDiskSpaceBack` failed by chance: 90 s after 200 MB were deleted, the disk still held 105 MB.
In 40 more runs it held 35 to 124 MB. In the worst, the data took nothing, and dropped entries of the range's log took 80 MB.

**Found by** CI.

**Cause.** The fix of [deleted-space](deleted-space.md) compacts only the span of the data. Every value was also in an entry of the log.
When a range is written quickly, entries reach Pebble's lowest level before they are dropped, and their tombstones are too small to start a compaction.

**Fix.** The span of a replica's log is compacted together with its data, and when the replica is removed, if it takes 8 MiB or more
(`internal/store/reclaim.go`). In 80 runs the disk then held 26 to 44 MB, all of it Pebble's own write-ahead files. The test is unchanged.

Dropped entries of a range that is neither emptied nor removed still wait for Pebble's own compactions.

**What failed.** The first guess was those write-ahead files, which Pebble keeps for reuse. In 74 runs they never took more than 53 MB.

**Cost.** One more compaction in the background, which rewrites the entries that the log still has. No format changes.

**Tests.** `TestTheLogsSpaceComesBackWithTheDatas` in `internal/store`. Both of its cases fail without the fix.

**Second reader.** No fault was found. Both cases of the new test failed without the fix. With it they passed 60 runs on two crowded cores,
40 in which the process was paused for up to 5 s at a time, and 3 under the race detector. `TestDeleteRangeGivesTheDiskSpaceBack` passed 29 runs,
9 of them with the node paused for most of the time. The disk fell below the limit of 100 MB within 2 s, and ended at 26 to 53 MB, all in
write-ahead files. An idle Pebble keeps at most six, of 8.8 MB each. A file takes twice that if a batch of over 4 MB ends it, which happened to one file
in 2 of the paused runs and in no other. It would have to happen to all six for them to pass the limit. By the code, entries that the log still has when
it is compacted, as it does for a node that is away, also wait for Pebble once they are dropped.
