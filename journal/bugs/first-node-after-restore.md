# first-node-after-restore: the first storage node cannot join a restored cluster

**Status:** open.

**How it showed.** A cluster without storage nodes was backed up and restored. A minute after its first
node was started, no key was served.

**Cause.** The node offers the first range, and then asks for its route to learn whether the offer was
taken (`internal/store/join.go`). A new generation gives no route until the range has reported, and the
range cannot report until the node has its answer.

**What may fix it.** Take care: after a restore of an early backup, the coordinator accepts an empty
first range from a wiped node. Only this hang keeps it from serving every key as empty. So a new
generation must take a new first range only on the operator's word.

**Tests.** `TestTheFirstStorageNodeJoinsARestoredCluster` in
`internal/lab/checks/safety/first_range_test.go` is marked as expected to fail.
