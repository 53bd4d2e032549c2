# gc-stuck: the search for old versions cannot be stopped, and falls behind

**Status:** open.

**How it showed.** With a safe point set, a node with 6 million rows did not stop on SIGTERM. Under
clients that wrote and deleted 1,000 rows a transaction, collection fell ever further behind, so the disk
would fill.

**Cause.** `FindGarbage` in `internal/store/mvcc/garbage.go` takes no context, and may read the whole
database. `leadingRun` in `internal/store/kvapi/collect.go` waits one turn of the node's loop for each
key.

**What may fix it.** Pass the context into the search. Ask the loop once for each range, and propose
several commands at a time.

**Tests.** `TestANodeStopsOnSIGTERMWhileItLooksForOldVersions` in
`internal/store/kvapi/collect_cancel_test.go` is marked as expected to fail. It counts the blocks that
are read after the search is cancelled. The pace of collection has no test in the repository.
