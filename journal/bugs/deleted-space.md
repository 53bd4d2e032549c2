# deleted-space: deleting large values frees no disk

**Status:** open.

**How it showed.** 200 MB in values of 100 kB were deleted with one DeleteRange. 90 s later the disk held
as much as before, and the planner took the range for full. With values of 256 bytes the space came back.

**Cause.** Pebble frees space only when it compacts. A few tombstones are too small to start a
compaction, and the node starts none itself.

**What may fix it.** Compact a span after much of it has been deleted, at a bounded rate.

**Tests.** `TestDeleteRangeGivesTheDiskSpaceBack` in `internal/lab/checks/safety/deleted_space_test.go`
is marked as expected to fail.
