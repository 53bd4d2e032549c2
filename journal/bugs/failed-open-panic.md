# failed-open-panic: a storage node whose start meets an I/O error can panic before it says why

**Status:** fixed.

**How it showed.** On real processes with injected I/O errors, 5 of 70 failed starts ended in "integer divide by zero". Three of those had
not printed the error. The next start worked each time, and no data was lost.

**Found by** a tester.

**Cause.** Pebble's `Open` flushes the last run's log, which can begin a compaction. If a later step fails, it frees its caches without
waiting for that compaction, which then panics in a goroutine of its own.

**Fix.** `Open` runs in a goroutine of its own, and is never told that a write has failed. It stays in that call, and the node reports the error
and exits (`internal/store/opening.go`). Exiting inside the file system's wrapper would have done too, but no test in one process could then fail a start.

**What was weighed first.** Only Pebble can wait for that goroutine. By reading, caches of our own would not help, since `Open` also closes its
handles to them. A scheduler of our own could hold compactions back, but a flush also starts a job that reads the tables' statistics.
Neither was built, since the start has failed in any case.

Two smaller remedies were weighed against Pebble's source. A first `Open` with both jobs switched off would flush the log safely. But every
`Open` flushes at least an empty memtable, so the second could still begin a compaction. And `CompactionConcurrencyRange` cannot hold
compactions back, since Pebble divides by it.

**Tests.** `TestAStartThatMeetsAnIOErrorDoesNotPanic` in `internal/store` panics without the fix.
