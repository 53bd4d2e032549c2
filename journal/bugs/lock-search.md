# lock-search: abandoned locks in a full range stop a node's reads

**Status:** fixed.

**How it showed.** A gateway died while 20 transactions of 16 keys were between their two phases, in a
range of 6 million rows. Other transactions then met their locks. Reads of unlocked keys, in other ranges
of that node, waited for over a minute.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** `client-go` settles a transaction of 16 keys or more with a ResolveLock that names no keys.
The node then looked up every key of the range (`internal/store/mvcc/resolve.go`). That search held one
of the caller's 16 slots for reads.

**Fix.** The search steps over the entries instead of looking each one up. It has slots of its own, so
that no read waits behind it. It still passes over the whole range, which only an index of locks would
avoid.

**Second reader.** The first scene passed unchanged on three crowded cores, with 21 s of processor time. A
search that has begun cannot be cancelled, but covers only one range. Only that scene tests the separate
slots, and it is not in the suite.

**Cost.** None added. Settling an abandoned transaction of 16 keys or more still takes about 1 s of
processor time in a range of 6 million rows.

**Tests.** `TestAbandonedLocksInAFullRangeDoNotStopTheNodesReads` in
`internal/store/mvcc/full_range_test.go` counts the blocks that one search reads. The first scene was run
again once, with real processes. All 20 writes ended and no read waited 10 s, but the leader used 19 s of
processor time.
