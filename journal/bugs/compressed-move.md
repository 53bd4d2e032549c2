# compressed-move: ranges that compress well are never repaired or drained

**Status:** open.

**How it showed.** A range below `split_bytes` held 2 GB of padded rows. Its copy needed 98 s at the
default rate, and was given up before that, every time. `meridian drain` never ended, and neither did the
repair after a node's death.

**Cause.** A copy's deadline comes from the range's compressed size, and is the same at each retry
(`internal/placement/planner/supervise.go`). The copy is sent and paced uncompressed. By reading, the
budgets of bytes in flight are exceeded by the same factor.

**What may fix it.** Count the bytes that a copy really carries, and never give up a copy that makes
progress, as for [slow-copies](slow-copies.md). Only keeping new ranges from growing so large is not
enough.

**Tests.** `TestANodeWhoseRowsCompressWellCanBeDrained` in
`internal/lab/checks/safety/compressed_move_test.go` is marked as expected to fail.
