# lock-search: abandoned locks in a full range stop a node's reads

**Status:** open.

**How it showed.** A gateway died while 20 transactions of 16 keys were between their two phases, in a
range of 6 million rows. Other transactions then met their locks. Reads of unlocked keys, in other ranges
of that node, waited for over a minute.

**Cause.** `client-go` settles a transaction of 16 keys or more with a ResolveLock that names no keys.
The node then looks up every key of the range (`internal/store/mvcc/resolve.go`). That search cannot be
cancelled, and holds one of the caller's 16 slots for reads.

**What may fix it.** An index of locks would cure it, and would serve
[rebuild-unlisted-key](rebuild-unlisted-key.md) too. Stepping through the rows, in a slot of another
kind, would lessen it.

**Tests.** `TestAbandonedLocksInAFullRangeDoNotStopTheNodesReads` in
`internal/store/mvcc/full_range_test.go` is marked as expected to fail. It counts the blocks that one
search reads.
