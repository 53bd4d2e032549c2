# peer-panics: one message kills a storage node, at every later start too

**Status:** open.

**How it showed.** A thief sent each node one message. All of them panicked, and 0 of 5 could start again
after the thief had been revoked. [The threat model](../../docs/threat-model.md) says that a thief can
halt the replicas of its own ranges, but not the nodes.

**Cause.** `catchPanic` does not cover `NewRawNode`, `Tick` or `sendRaft`, and five inputs reach a panic
there. They are a term of 2^64-1 in a quorum reply (`internal/store/read.go`), a replica ID of 2^64-1 in
a copy or in a split, a copy whose only voter is being demoted, and a `kindQuiesce` from replica 0. The
node stores the term or the descriptor before it panics. Any node takes a copy from the thief, as
[false-merge](false-merge.md) explains.

**What may fix it.** Refuse those inputs, and catch a panic wherever Raft is called. A node that has
already stored such a value must start, and halt that replica alone.

**Tests.** `TestOneQuorumReplyCannotKeepAStorageNodeFromStarting` in
`internal/lab/checks/safety/forged_messages_test.go` is marked as expected to fail. It sends the quorum
reply. The other four inputs have no test in the repository.
