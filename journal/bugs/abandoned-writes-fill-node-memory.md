# abandoned-writes-fill-node-memory: writes whose callers gave up got storage nodes killed

**Status:** fixed. 917675b2 has it too. The cost below says what the fix does not cover.

**Found by** an independent check of the fixes, by a model.

**How it showed.** Nine gateways kept three Puts of 8 MB each under way, with a deadline of 2 s, at nodes of 2 GiB with 130 ranges and links of
100 Mbit/s. The kernel killed a node after 41 s.

**Cause.** A write gave back its part of [the budget](../one-budget.md), and its room in its range's queue, when its call ended. But it stayed in Raft's
log. So writes came in as fast as callers gave up, and only each range had a limit on what was uncommitted.

**Fix.** A large write keeps its room until it has an outcome, and all ranges together have room for a 24th of the node's memory, or at least 48 MiB.
One whose caller has left before the loop comes to it is not proposed. In the first case no node is killed in 90 s, and they peak at 1.2 to 1.4 GB
(one run). No Put meets its deadline there, since the links are too slow for that.

The first idea was to keep the handler waiting, and with it the port's share. That would not cover a stream of batches, whose share ends once a batch
is decoded.

**Cost.** An abandoned write keeps its room for at most 30 s, because a replica that is cut off may never learn the outcome. Until then it can hold up
other large writes. A link that takes longer than that for all the room still lets uncommitted bytes grow, by that room in each 30 s. Writes of up to
64 KiB never wait, so those are bounded only for each range once their callers have left. Neither case was tried.

**Test.** `TestAWriteKeepsItsRoomAfterItsCallerHasGivenUp`, with the mutant in `TestAbandonedWritesThatGiveBackTheirRoomAreCaught`, and
`TestTheLargeWritesOfAllRangesHaveOneLimit`.
