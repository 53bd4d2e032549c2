# false-leader-stall: two changes of membership make a node apply everything in one turn

**Status:** open.

**How it showed.** A thief sent each node of another range one message. It held a lock of 8 MB, 100,000
heartbeats that read it, and two changes of membership. That other range answered no read for over 30 s.

**Cause.** A node defers costly entries. But a replica may be at most one change of membership behind its
log, so a second change makes it apply all entries up to the first in one turn
(`internal/store/deferral.go`). Any node takes a copy from the thief, as [false-merge](false-merge.md)
explains.

**What may fix it.** Take no entries from the second change on, until the first has been applied.

**Tests.** `TestOneStoreCertificateCannotStallARangeThatItHasNoReplicaOf` in
`internal/store/false_leader_test.go` is marked as expected to fail. It counts the entries that one turn
applies.
