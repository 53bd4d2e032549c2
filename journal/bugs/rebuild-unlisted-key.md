# rebuild-unlisted-key: a rebuild lost a write to a key that it did not list

**Status:** fixed.

**How it showed.** A transaction wrote two keys in different ranges, and was acknowledged once its
primary key was committed. The primary's range was then rebuilt from a replica that lacked the commit.
The next reader of the other key found its lock, and rolled it back. The command had warned that
transactions may be left half done, but listed only the primary's range. P4 says that it loses writes to
the keys that it lists, "and to no others".

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The fate of a lock is stored only at its primary key. The rebuild looked only at the ranges
that had lost their majority, and not at locks elsewhere that point into them.

**Fix.** The lost commit cannot be had back, so the command lists those keys. Every live node searches its
locks in the dry run, and again once the dead spans are sealed, when none of them can be resolved
(`internal/placement/rebuild/locks.go`). The leader logs the second list too.

A node cannot read all its data for that. So each block of its tables records whether it has a lock, and the
search skips the others (`internal/store/mvcc/lockblocks.go`). A search ends after 10 s or 256 KiB of keys.
The command then lists the rest of that node's keys as a span, and goes on, because the dead keys are out of
service meanwhile. That happens with large tables that 0.1.0 wrote, and on a node that still runs 0.1.0.

**Second reader.** On real processes, a range was rebuilt from a replica that had missed 20 payments. All 20
balances that this lost in another range were listed. A live node of 0.1.0 was named as unsearched. Nothing was
found. TLS and large nodes were not tried.

**Cost.** The command can take 10 s longer, twice. Tables have one more property, which 0.1.0 ignores, and
each key that is written to a table is tested for it. That was not timed. Nodes have a new call, and the
command's JSON two new keys.

**Tests.** `TestARebuildLosesNoWriteToAKeyThatItDoesNotList` in `internal/lab/checks/safety`,
`lockblocks_test.go` in `internal/store/mvcc`, and `locks_test.go` in `internal/placement/rebuild`.
