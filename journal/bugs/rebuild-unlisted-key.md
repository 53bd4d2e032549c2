# rebuild-unlisted-key: a rebuild loses a write to a key that it does not list

**Status:** open.

**How it showed.** A transaction wrote two keys in different ranges, and was acknowledged once its
primary key was committed. The primary's range was then rebuilt from a replica that lacked the commit.
The next reader of the other key found its lock, and rolled it back. The command had warned that
transactions may be left half done, but listed only the primary's range. P4 says that it loses writes to
the keys that it lists, "and to no others".

**Cause.** The fate of a lock is stored only at its primary key. The rebuild looks only at the ranges
that have lost their majority, and not at locks elsewhere that point into them.

**What may fix it.** The lost commit cannot be had back, but the loss need not be silent. The command
should list the keys elsewhere whose locks have their primary in a rebuilt span. An index of locks, as
for [lock-search](lock-search.md), would make that cheap.

**Tests.** `TestARebuildLosesNoWriteToAKeyThatItDoesNotList` in
`internal/lab/checks/safety/rebuild_assumptions_test.go` is marked as expected to fail. It passes only if
the write survives, or the dry run names the key. A general warning is not enough.
