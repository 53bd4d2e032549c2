# gc-stuck: the search for old versions cannot be stopped, and falls behind

**Status:** fixed.

**How it showed.** With a safe point set, a node with 6 million rows did not stop on SIGTERM. Under
clients that wrote and deleted 1,000 rows a transaction, collection fell ever further behind, so the disk
would fill.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The search in `internal/store/mvcc/garbage.go` took no context, and could read the whole
database. `internal/store/kvapi/collect.go` then waited one turn of the node's loop for each key that it
had found.

**Fix.** The search steps over the entries in one pass, and can be cancelled. The keys that share a range
are found by bisection, and their commands are proposed together.

**Second reader.** Both first scenes passed unchanged, with the search for locks of
[gc-half-transaction](gc-half-transaction.md) in place. Nothing in the suite guarded the pace, so
`TestOldVersionsAreCollectedAsFastAsTheyAreMade` in `internal/store/kvapi` now counts a collection's turns.

**Cost.** Up to 32 commands of a collection can be ahead of a client's write in a range's log. Each safe
point still makes every node read its whole database once.

**Tests.** `TestANodeStopsOnSIGTERMWhileItLooksForOldVersions` in
`internal/store/kvapi/collect_cancel_test.go` counts the blocks that are read after the search is
cancelled. Both first scenes were run again once, with real processes. The node stopped on SIGTERM, and
all 263,000 rows that had been deleted in the first half of a minute were collected by its end.
