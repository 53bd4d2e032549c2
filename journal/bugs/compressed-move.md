# compressed-move: ranges that compress well are never repaired or drained

**Status:** fixed.

**How it showed.** A range below `split_bytes` held 2 GB of padded rows. Its copy needed 98 s at the
default rate, and was given up before that, every time. `meridian drain` never ended, and neither did the
repair after a node's death.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A copy's deadline comes from the range's compressed size, and is the same at each retry
(`internal/placement/planner/supervise.go`). The copy is sent and paced uncompressed. By reading, the
budgets of bytes in flight are exceeded by the same factor.

**Fix.** The planner waits for a copy that advances ([slow-copies](slow-copies.md)). The sender also says
how many bytes it has sent, so such a copy does not count as late, and neither node is blamed for it.

A range still reports its compressed size. The planner works out from it how full each disk is, so with the
uncompressed size it would refuse repairs on disks that are a tenth full. The budgets of bytes in flight
therefore count what a copy takes on the two disks. The rates count what is sent.

**Tests.** `TestRangesThatCompressWellAreCopiedOnce` in the placement simulator. On real processes there are
`TestANodeWhoseRowsCompressWellCanBeDrained` and `TestRangesWhoseRowsCompressWellAreRepaired` in
`internal/lab/checks/safety/compressed_move_test.go`, which run only when named.

**Second reader.** Both tests on real processes passed. Nothing was found.
