# split-flood: a false leader fills a node's memory with splits

**Status:** open.

**How it showed.** A thief led a range on another node, and split it into 2,000 pieces with each entry.
The node grew by 25 MB a second. The replicas are stored, so they outlasted the thief's revocation and a
restart.

**Cause.** A follower applies any split, with IDs of the leader's choosing, and nothing bounds its
replicas (`internal/store/apply.go`). Any node takes a copy from the thief, as
[false-merge](false-merge.md) explains.

**What may fix it.** Bound the replicas that the coordinator has not confirmed, and sweep away those that
it never gave IDs for.

**Tests.** `TestOneStoreCertificateCannotFillAnotherNodeWithSplits` in
`internal/store/false_leader_test.go` is marked as expected to fail. It counts the replicas.
