# rebuild-revives-transaction: a transaction that was rolled back commits after `range recover`, without its other keys

**Status:** fixed.

**How it showed.** A `txnkv` gateway was paused between the prewrites and the commit of a transfer. A follower of the primary key's range
then died, and a reader of the other key rolled the expired transaction back. The range's other two disks were lost, and `range recover`
rebuilt it from that follower. The gateway went on, and its commit succeeded. The two balances, which had been 100 each, read 110 and 100.
The second was in a range that had lost nothing, and the command had not listed it. That breaks P4, which is
[promise](../../check/PROMISES.md) 69. The write was acknowledged after the command, so an operator's check of the listed keys can miss it too.
It showed with and without TLS. If the follower died after the rollback, the commit was refused.

**Found by** a tester, on real processes.

**Cause.** The survivor has the primary key's lock, and lacks its rollback. The rebuilt range kept that lock (`carryOut` in
`internal/store/rebuild.go`), and a commit asked only whether its lock was there. The search that was added for
[rebuild-unlisted-key](rebuild-unlisted-key.md) lists keys that are still locked, and the other key no longer is.

It takes a gateway that goes on with a transaction after about a minute or more, and no reader or writer of the primary key between the
rebuild and that commit. By reading, a primary key's prewrite that is as late does the same, since the rebuilt range lacks the rollback
record that would refuse it.

**Fix.** A rebuilt range remembers the oracle's time at its rebuild, as a third watermark, which splits, merges and copies pass on. Its leader
proposes no prewrite or commit of a transaction that began before that (`checkBeganAfterRebuild`). The prewrite fails. The commit gets "the
outcome is unknown", because the rebuild may as well have lost a commit. Locks are resolved as before, by whoever meets them.

To roll back the primary locks in the rebuild was rejected. That takes a search of the keys, leaves the late prewrite, and tells a gateway
that repeats a lost commit to run its transaction again.

**Cost.** A transaction that waits through a rebuild now fails, and `client-go` repeats a refused commit for about 80 s first. After a merge, that also
holds for the neighbour's keys. A rebuilt replica's record has one more number, and its copy one more key. Release 0.1.0 ignores and drops both, so the
fix needs the range's nodes to be new. A false leader can plant this watermark in a copy, as it can the GC horizon.

**A stalled read that had another cause.** After one of five rebuilds under load with this fix, a client's batch read of thousands of keys timed out twice, after 40 s each.
The same error was then staged with and without this fix, and with no refused commit: it is the second case of [cached-lost-outcome](cached-lost-outcome.md). What that client had cached
was not recorded, but the disks of the run still had a primary lock from the moment of the fault, in the rebuilt range of the node that the error named.
A new client read all 11,021 transactional keys from them. The accounts had their total, and each group of keys that is written together had one value. The client's list
of acknowledged writes was gone, so that round was not checked against it.

**Second reader.** On real processes, the commit was still refused after the range had been copied, split and merged, its survivor was gone, and the
other nodes had restarted. Nodes of 0.1.0 started on those disks, and took copies. A transaction whose primary key was elsewhere committed under TLS, and a
reader finished its key in the rebuilt range. One fault was mended: `restore` was not told the time of a rebuild, so under slow clocks it could start below
that, and have every transaction refused there. The rebuild now raises the range's newest timestamp too. Another reader found no fault in that mend, by reading:
the time is one that the oracle has issued, and the newest timestamp is only used as a floor for the oracle.

By reading, the time is too low if the survivor cannot read the oracle as it rebuilds, and its last reading is older than the transaction. That reading is
normally under 10 s old, so this takes lost nodes that served until then, or a survivor whose calls to the oracle have failed all along.

**Tests.** `TestARebuildLetsNoTransactionCommitThatWasRolledBack` in `internal/lab/checks/safety`, and `TestNoTransactionGoesOnAcrossARebuild` and
`TestARestoreIsToldTheTimeOfARebuild` in `internal/store`.
