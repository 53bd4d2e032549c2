# peer-panics: one message killed a storage node, at every later start too

**Status:** fixed.

**How it showed.** A thief sent each node one message. All of them panicked, and 0 of 5 could start again
after the thief had been revoked. [The threat model](../../docs/threat-model.md) says that a thief can
halt the replicas of its own ranges, but not the nodes.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** `catchPanic` did not cover `NewRawNode`, `Tick` or `sendRaft`, and five inputs reached a panic
there. They were a term of 2^64-1 in a quorum reply (`internal/store/read.go`), a replica ID of 2^64-1 in
a copy or in a split, a copy whose only voter is being demoted, and a `kindQuiesce` from replica 0. The
node stored the term or the descriptor before it panicked. Any node took a copy from the thief, as
[unordered-copy](unordered-copy.md) explains.

**Fix.** There are three layers, in `internal/store/halt.go` and `rangedesc`.

- Those inputs are refused. `CheckReachable` judges the descriptor of a copy, and the result of every
  change. A message from a reserved ID or with an absurd term is dropped.
- Every call into Raft runs under `node.guard`, which under TLS halts the replica at a panic. That covers
  waking, ticking, proposing, handling a message, and taking Raft's output. A panic while a batch is
  committed still ends the process, since the disk is then in doubt.
- A node that has already stored such a term or descriptor starts, and halts that replica alone.

Two siblings were mended too. The answer to a recovery after an unverified start could carry any term.
And a replica that a liar had led to the highest allowed term campaigned beyond it, at which its honest
peers would close the link that their other ranges need.

**Cost.** A deferred call for each piece of Raft's work, which was not timed. During a rolling upgrade, a
split with a reserved ID does nothing on a new node and kills an old one. No honest leader proposes it.

**Tests.** In `internal/lab/checks/safety`: `TestOneQuorumReplyCannotKeepAStorageNodeFromStarting`,
`TestOneStoreCertificateCannotKeepEveryOtherNodeFromStarting`,
`TestNothingThatAPeerSendsKillsAStorageNode` and `TestRandomCopiesAndMessagesKillNoStorageNode`. The
last has a fixed seed, and `-liar.seed` and `-liar.rounds` run it further. In `internal/store`:
`TestNodeStartsAndHaltsAReplicaThatALieWasStoredIn` and
`TestPanicOfRaftOutsideAStepHaltsOnlyTheReplica`.

**Second reader.** No way to end the process was found. Every call into Raft was traced to a guard, and
a halt stores the replica's term, vote and log before any message of that turn leaves. No honest change
has a result that `CheckReachable` refuses, so old and new nodes apply honest logs alike.
