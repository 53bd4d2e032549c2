# delete-range-stall: a DeleteRange that finds little stops the nodes of its range

**Status:** fixed.

**How it showed.** A raw DeleteRange passed over 6 million transactional rows, and deleted none. Reads in
the other ranges of those nodes waited for seconds. The same happens to any DeleteRange that is run
again, over the tombstones of the first.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A step of the command is bounded by what it deletes, and not by what it passes over
(`internal/store/mvcc/deleterange.go`). Every replica applies it in its node's loop.

**Fix.** The leader first reads the span from a snapshot, outside its loop. If that takes over 65,536
entries, counting Pebble's tombstones, it proposes the span in portions, and leaves out what has nothing
to delete (`internal/store/mvcc/portion.go`). Each portion is an ordinary DeleteRange, so replicas of
0.1.0 apply it alike. The first keeps the request's start, by which a resent request is recognised.

The leader goes by its own disk. A follower that has yet to compact tombstones which the leader has
dropped still passes over those. A leader of 0.1.0, or a false one, still proposes the whole span.

**What failed.** Ending a step after a number of entries needs a new command number, which would stop a
node of 0.1.0 during an upgrade. And it could not count tombstones, in which replicas differ.

**Second reader.** The first read met a replica that does not lead before the proposal could, and answered
`NotLeader`. So client-go marked an honest raw DeleteRange, and a leader that had just received the range
refused it ([raw-swap](raw-swap.md)). Such a request is now passed on as a proposal, to be redirected like
any raw write. If that replica is elected between the two, it proposes the span whole.
`TestARawWriteIsNotMarkedOnItsWayToANewReplica` covers it.

**Cost.** Each DeleteRange first makes a read, with its round trip to a majority. A span of over 65,536
entries is no longer deleted atomically even if it has few keys to delete, which was never promised.

**Tests.** `TestDeleteRangeDoesNotStopTheNodesOfAFullRange` in `internal/store/mvcc/full_range_test.go`
counts the blocks that one command reads, at two sizes of the range. Beside it is
`TestPortionsDeleteAllAndSkipTombstones`, and `TestALargeDeleteRangeIsProposedInPortions` is in
`internal/store/kvapi`. The first scene was run again once, with real processes and 6 million rows.
