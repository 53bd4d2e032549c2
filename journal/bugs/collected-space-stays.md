# collected-space-stays: much of a collected range's disk space was not given back

**Status:** fixed.

**Found by** `TestDeletingASpanGivesTheDiskSpaceBack`, which failed in CI, and traced by an independent check of the tests, by a model.

**How it showed.** 210 MB were deleted and collected. 90 s later the tables still took 49 to 74 MB.

**Cause.** A replica compared its erased bytes with half of its stored bytes only at a deletion, and at the end of its own compaction.
A snapshot that was open through that compaction kept it from freeing anything, so the remaining deletions were under half.
Pebble freed the first part later, and nothing compared again.

**Fix.** The node compares once a second, and at no other time (`tickErasures`).

**Not done.** The count is still only in memory, so what was deleted just before a restart waits for Pebble's own compactions.
Holding a compaction back until older snapshots have ended was considered and not tried, since a copy keeps one open for minutes.

**Cost.** One pass over the node's replicas each second, which reads one field of each. A compaction begins up to a second later.

**Test.** `TestWhatIsDeletedAfterAFruitlessCompactionComesBackToo`.
