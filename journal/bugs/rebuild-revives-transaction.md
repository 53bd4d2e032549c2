# rebuild-revives-transaction: a transaction that was rolled back commits after `range recover`, without its other keys

**Status:** open.

**How it showed.** A `txnkv` gateway was paused between the prewrites and the commit of a transfer. A follower of the primary key's range
then died, and a reader of the other key rolled the expired transaction back. The range's other two disks were lost, and `range recover`
rebuilt it from that follower. The gateway went on, and its commit succeeded. The two balances, which had been 100 each, read 110 and 100.
The second was in a range that had lost nothing, and the command had not listed it. That breaks P4, which is
[promise](../../check/PROMISES.md) 69. The write was acknowledged after the command, so an operator's check of the listed keys can miss it too.
It showed with and without TLS. If the follower died after the rollback, the commit was refused.

**Found by** a tester, on real processes.

**Cause.** The survivor has the primary key's lock, and lacks its rollback. The rebuilt range keeps that lock (`carryOut` in
`internal/store/rebuild.go`), and a commit asks only whether its lock is there. The search that was added for
[rebuild-unlisted-key](rebuild-unlisted-key.md) lists keys that are still locked, and the other key no longer is.

It takes a gateway that goes on with a transaction after about a minute or more, and no reader or writer of the primary key between the
rebuild and that commit. By reading, a primary key's prewrite that is as late does the same, since the rebuilt range lacks the rollback
record that would refuse it.

**Until it is fixed,** restart any gateway that hangs before you run `range recover`.

**Ways to fix it.** Neither was tried.

- The rebuild could roll back every primary lock that it keeps. That takes a search of the rebuilt keys, and leaves the late prewrite. If
  the lost outcome was a commit, a gateway that repeats it would be told to run the transaction again, although its other keys may be committed.
- A range could remember when its keys were rebuilt, and give "the outcome is unknown" for any older transaction that would commit or lock
  a primary key. That covers both cases. It needs a new watermark in each replica's record, and in copies. The GC horizon is no
  substitute, since it refuses no commit of a lock that is there.

**Tests.** `TestARebuildLetsNoTransactionCommitThatWasRolledBack` in `internal/lab/checks/safety` is marked as expected to fail.
