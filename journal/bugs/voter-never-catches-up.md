# voter-never-catches-up: a voter never catches up with a full range that compresses well

**Status:** fixed.

**How it showed.** A node was restarted, and had missed more than the log keeps. The range was below
`split_bytes`, and its rows compressed better than about 2 to 1. 4.3 GB were copied in 3 minutes, while
`status` said "Moving nothing". The restart of a second node then stopped the range.

**Cause.** Ranges are split by their compressed size (`internal/store/disk.go`). But a copy that replaced
a replica was held in memory, and was refused at 512 MiB uncompressed (`internal/store/staging.go`).

**Fix.** Such a copy now waits on the disk, like a new replica's. [bulk-removal](bulk-removal.md)
describes that change. The planner still does not replace a voter that is behind and not down
(`internal/placement/planner/repair.go`), so a voter that stayed behind for another reason would need an
operator.

**Cost.** See that entry.

**Tests.** `TestVoterCatchesUpWithARangeThatCompressesWell` in `internal/store/catch_up_test.go` counts
the bytes that the voter is sent. The first scene was run again once, with real processes and 560 MiB of
rows, and the voter caught up.
