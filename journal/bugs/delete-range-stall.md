# delete-range-stall: a DeleteRange that finds little stops the nodes of its range

**Status:** open.

**How it showed.** A raw DeleteRange passed over 6 million transactional rows, and deleted none. Reads in
the other ranges of those nodes waited for seconds. The same happens to any DeleteRange that is run
again, over the tombstones of the first.

**Cause.** A step of the command is bounded by what it deletes, and not by what it passes over
(`internal/store/mvcc/deleterange.go`). Every replica applies it in its node's loop.

**What may fix it.** End a step after a number of entries too. That changes what a logged command does,
so it needs a new command number, or replicas of two releases would diverge.

**Tests.** `TestDeleteRangeDoesNotStopTheNodesOfAFullRange` in `internal/store/mvcc/full_range_test.go`
is marked as expected to fail. It counts the blocks that one step reads, at two sizes of the range.
