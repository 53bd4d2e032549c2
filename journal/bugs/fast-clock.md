# fast-clock: one fast clock ends the wait of `range recover` early

**Status:** open.

**How it showed.** All three nodes of a range were cut off together, and the range was rebuilt on a spare
node. The leader's monotonic clock ran a third too fast, and every other clock was right. The rebuild
ended after 35 s instead of 47 s. The old range still had its lease of 40 s, and acknowledged a write
that the rebuilt range does not have.

**Cause.** A rebuild waits until the lost nodes' leases must have run out, and only the leader times that
wait (`internal/placement/givenup.go`, `internal/placement/rebuild/attempt.go`).

**What may fix it.** The nodes that take part in the rebuild could each time the wait too, so that one
right clock is enough. Asking the coordinator for every request would remove the lease and its clocks
altogether, at a price in availability. That would also end [suspended-range](suspended-range.md).

**Tests.** `TestOneFastClockDoesNotEndARebuildsWaitEarly` in
`internal/lab/checks/safety/rebuild_assumptions_test.go` is marked as expected to fail. It runs the clock
a third too fast, and twice as fast.
