# deleted-space: deleting large values frees no disk

**Status:** fixed.

**How it showed.** 200 MB in values of 100 kB were deleted with one DeleteRange. 90 s later the disk held
as much as before, and the planner took the range for full. With values of 256 bytes the space came back.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Pebble frees space only when it compacts. A few tombstones are too small to start a
compaction, and the node started none itself.

**Fix.** Each replica adds up what its commands delete. Once that is half of what it stores, and at least
8 MiB, its span is compacted in the background, and the range reports its size again
(`internal/store/reclaim.go`). A node runs one such compaction at a time. The siblings count too: raw
`Delete` and `BatchDelete`, and the collection of old versions. A batch is estimated by its first value.

The count is not stored. So what was deleted before a restart or a copy, or is less than those amounts,
waits until Pebble compacts those tables by itself. This fix missed the values' copies in the log ([dropped-log-space](dropped-log-space.md)).

**Cost.** The compactions, each of which rewrites about as much as it frees. A raw deletion reads one
value, which it did not before. No format changes, and no command has another effect.

**Tests.** `TestDeleteRangeGivesTheDiskSpaceBack` in `internal/lab/checks/safety/deleted_space_test.go`.
In `internal/store`, `TestEveryKindOfDeletionGivesTheSpaceBack` and
`TestSpaceThatASnapshotHeldComesBackToo`.

**Second reader.** No fault was found, with the fix of dropped-log-space in place. Without either fix, `TestDeleteRangeGivesTheDiskSpaceBack` failed.
On three real nodes, 60 MB were written and deleted
16 times, half of them with one node down during the writes. Within moments of each deletion all three nodes were killed or stopped, and then
restarted. No other value was lost, no deleted key came back, and the three always stopped within a second. After such a restart a disk held up to 90 MB,
since an interrupted compaction is not begun again. Release 0.1.0 was not mixed in.
