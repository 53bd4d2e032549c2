# kit-lock-search-hangs: with `nodekit`, a cut of 6 s stopped all collection for good

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** Three nodes run the example engine, unchanged, and garbage is collected. Each node in turn is cut off from the other two for 6 s, and is then well again. One cut is enough, if a search for locks begins in its first seconds. Collection then stops in the WHOLE cluster, for good: the cleared safe point never moves while that node leads any range, and that node collects nothing more in any case. Every range is served, the node logs nothing, and `meridian gc` blames a range that is healthy. Only a restart of that node ends it.

**What it breaks.** Collection goes on beside a dead node or zone, "if every node searches for locks" (docs/garbage-collection.md, writing-a-node.md), and cutting a node off may cost only time.

**Cause** (proved: a dump of the node's goroutines shows it, and a deadline in a copy of the kit cures it). nodekit's `searchable` (collect.go) calls Collector.OldLock with Run's own context, which has no deadline, on the one goroutine that also asks for safe points and calls Collect. CheckLeader gets 2 s, and nothing tells an engine that OldLock must give up by itself. A linearizable read that has lost its leadership is never answered by etcd's Raft, so the example's engine.commit waits for that context for ever. meridian-store has limits of its own.

**Fix.** Each call of `OldLock` gets 10 s, and so does `SplitKey`, which had no deadline either. A search that has timed out is not clear. A fixed deadline was rejected: these calls cannot resume, so a range that needs longer would never be searched, as it was before. If a range overruns while it still serves in the same term, its next call gets twice as long, until the node ceases to lead it. The node logs each overrun. The example now fails its waiting calls, clients' too, as soon as a replica ceases to lead or is removed.

**Cost.** A range whose search takes over 10 s is read in vain at first, for less than twice the time that it needs. An engine that ignores its context still hangs.

**Test.** `TestASearchForLocksEndsThoughTheEngineIsSlowOrSilent` and `TestASearchForASplitKeyEndsThoughTheEngineIsSlowOrSilent` in `nodekit`, and `TestAFormerLeaderAnswersItsCallers` in `examples/engine`. The case above passes on real processes.
