# kit-lock-search-hangs: with `nodekit`, a cut of 6 s stops all collection for good

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Three nodes run the example engine, unchanged, and garbage is collected. Each node in turn is cut off from the other two for 6 s, and is then well again. One cut is enough, if a search for locks begins in its first seconds. Collection then stops in the WHOLE cluster, for good: the cleared safe point never moves while that node leads any range, and that node collects nothing more in any case. Every range is served, the node logs nothing, and `meridian gc` blames a range that is healthy. Only a restart of that node ends it.

**What it breaks.** Collection goes on beside a dead node or zone, "if every node searches for locks" (docs/garbage-collection.md, writing-a-node.md), and cutting a node off may cost only time.

**Cause** (proved: a dump of the node's goroutines shows it, and a deadline in a copy of the kit cures it). nodekit's `searchable` (collect.go) calls Collector.OldLock with Run's own context, which has no deadline, on the one goroutine that also asks for safe points and calls Collect. CheckLeader gets 2 s, and nothing tells an engine that OldLock must give up by itself. A linearizable read that has lost its leadership is never answered by etcd's Raft, so the example's engine.commit waits for that context for ever. meridian-store has limits of its own.

**Fix.** None has been tried in the product. One idea is to give each call of OldLock a deadline in the kit, and fail the example's waiting calls when a replica ceases to lead. A search that has timed out must not count as clear.

**Test.** `TestKitLockSearchHangs`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
