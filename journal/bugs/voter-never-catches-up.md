# voter-never-catches-up: a voter never catches up with a full range that compresses well

**Status:** fixed.

**How it showed.** A node was restarted, and had missed more than the log keeps. The range was below
`split_bytes`, and its rows compressed better than about 2 to 1. 4.3 GB were copied in 3 minutes, while
`status` said "Moving nothing". The restart of a second node then stopped the range.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Ranges are split by their compressed size (`internal/store/disk.go`). But a copy that replaced
a replica was held in memory, and was refused at 512 MiB uncompressed (`internal/store/staging.go`).
And the planner replaces only a voter that is down, which one that answers its leader never was.

**Fix.** Such a copy now waits on the disk, like a new replica's. [bulk-removal](bulk-removal.md)
describes that change. A leader also reports a voter as down once it has been behind for 30 s without
gaining an entry (`watchStall` in `internal/store/leader.go`), so the planner replaces it after
`repair_wait`. Waiting for a turn to be copied does not count, or a node's return would have its replicas
replaced. A running copy counts as progress until three have failed.

**Second reader.** The first fix left the second cause. A voter that could not store its copy was sent one
twice a second for ever, and was never reported. `watchStall` was added for that. A voter that does gain
entries, but too slowly, is still only shown as behind.

A third reading found that three copies which a healthy node had refused at the outset made the next one
count as a stall, for as long as it was throttled. Only copies that fail on the way count now
(`TestOnlyCopiesThatFailedOnTheWayMakeTheNextOneAStall`). A voter that refuses every copy for 30 s, for any
reason but being busy, is still reported.

**Cost.** See bulk-removal. The report has no new field, so a coordinator of any release acts on it.

**Tests.** `TestVoterCatchesUpWithARangeThatCompressesWell` in `internal/store/catch_up_test.go` counts
the bytes that the voter is sent. The first scene was run again once, with real processes and 560 MiB of
rows, and the voter caught up. For the second cause there are `TestAVoterThatCannotCatchUpIsReportedAsDown`
and `TestAVoterThatWaitsForItsCopyIsNotStalled`.
