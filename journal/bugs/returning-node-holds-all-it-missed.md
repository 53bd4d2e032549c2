# returning-node-holds-all-it-missed: a returning node held in memory all the log that it had missed

**Status:** fixed.

**Found by** an independent check of the storage node, by a model.

**How it showed.** A node missed 12 MiB in each of 96 ranges. As it caught up, its resident memory rose to 1,660 MiB.

**Cause.** Each awake replica kept its log in memory until it was trimmed, at 16 MiB. Nothing bounded the sum. Leaders whose ranges stayed
in use beside a dead node had the same sum.

**Fix.** Beyond 64 MiB together, the longest logs leave their applied entries to the disk (`unloadLogs`), as a replica that wakes already did.
If that is not enough, a replica takes no more entries until it has applied those that it can (`mustApplyFirst`). The backlogs of copies keep their own bound of 1 GiB, which is also what ends a copy that
cannot keep up. Entries that are not yet committed are still bounded only for each range.

**A failed try.** The first fix only unloaded applied entries. Its test passed, and the real node still rose to 1,289 MiB, with 715 MB of entries live in a
second run: it stored them faster than it applied them. With both parts, and a bound of 128 MiB, it levelled off, and peaked at 735 MiB.

**Cost.** Beyond that bound, a follower that lags is served from the disk, at the rate that `maxLogReadBytes` allows.

**Tests.** `TestAwakeRangesDoNotFillANodesMemoryTogether` and `TestANodeWithFullLogsAppliesBeforeItTakesMore`.
