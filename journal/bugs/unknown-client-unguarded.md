# unknown-client-unguarded: an unknown client's old commit timestamp could change a snapshot

**Status:** fixed.

**Found by** an audit of the defaults, by a model.

**Cause.** While `client-go` was refused, a node took every other client for package `txn`, and skipped the guard against old commit timestamps.

**Fix.** Only package `txn` skips it. Reads are not recorded then, so a new timestamp stands in for them. An unknown client's lock gets a
`min_commit_ts` even if it has asked for none. A refusal was weighed, but would stop clients that work today.

**Cost.** Each prewrite of such a client waits for a timestamp, and fails at a node that is cut from the coordinator. A client that does not know to
take a second commit timestamp can fail a commit that a reader has pushed. While `client-go` is admitted, a prewrite without `min_commit_ts` is still not guarded.

**Test.** `TestAnUnknownClientsOldCommitTimestampChangesNoSnapshot` in `internal/store/kvapi`.
