# voter-never-catches-up: a voter never catches up with a full range that compresses well

**Status:** open.

**How it showed.** A node was restarted, and had missed more than the log keeps. The range was below
`split_bytes`, and its rows compressed better than about 2 to 1. 4.3 GB were copied in 3 minutes, while
`status` said "Moving nothing". The restart of a second node then stopped the range.

**Cause.** Ranges are split by their compressed size (`internal/store/disk.go`). But a copy that replaces
a replica is held in memory, and is refused at 512 MiB uncompressed (`internal/store/staging.go`). The
planner ignores a voter that is behind and not down (`internal/placement/planner/repair.go`).

**What may fix it.** Stream every copy into a table file, and install that atomically, which also ends
[install-stall](install-stall.md). The planner should replace a voter that stays behind.

**Tests.** `TestVoterCatchesUpWithARangeThatCompressesWell` in `internal/store/catch_up_test.go` is
marked as expected to fail. It counts the bytes that the voter is sent.
