# wide-rebuild: `range recover` never finishes for a wide span

**Status:** open.

**How it showed.** 1,100 neighbouring ranges lost all their disks. `meridian range recover` never ended,
and the keys could not be written. With 1,000 ranges it worked.

**Cause.** The rebuild makes one empty range of the whole span (`internal/placement/rebuild/plan.go`).
But one report may replace at most 1,024 routes (`internal/placement/corroborate.go`), so that range
never gets its route.

**What may fix it.** Rebuild a wide span as several ranges.

**Tests.** `TestRangeRecoverFinishesForAWideSpan` in `internal/lab/checks/safety/rebuild_wide_test.go` is
marked as expected to fail.
