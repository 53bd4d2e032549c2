# collection-crawls-beside-syncs: with syncs of 20 ms, a search for locks takes minutes

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Three storage nodes lead 1,000 small ranges each, on disks that sync in 20 ms, and one gateway makes a few writes a second. With a lifetime of a minute the safe point moves every 15 s, but one search for locks takes minutes, and nothing is collected meanwhile. Release 0.2.0 ends each search in about 10 s. Crowded cores slow the search too: without the writes it has then taken a minute.

**What it breaks.** docs/garbage-collection.md, by which old versions go as the safe point moves, four times in a lifetime. It states no time for a search, so this is a regression in speed. The time grows with the ranges that a node leads, up to 1 s for each, and so can pass the hour after which MeridianGCStuck fires.

**Cause** (read). Config.yielding (internal/store/collector/collector.go) sleeps, after each range, for 8 times the time by which that read was slower than the fastest. A read that arrives during a sync waits for it, which counts as a queue, though the node is nearly idle. The ranges are read one at a time. The removal of versions is paced in the same way.

**Fix.** None has been tried in the product. A fix might ignore the usual time of a sync, as the window of waking does not, bound the length of a pass, or check many ranges at once.

**Test.** `TestCollectionCrawlsBesideSyncs`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
