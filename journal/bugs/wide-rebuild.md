# wide-rebuild: `range recover` never finishes for a wide span

**Status:** fixed.

**How it showed.** 1,100 neighbouring ranges lost all their disks. `meridian range recover` never ended,
and the keys could not be written. With 1,000 ranges it worked.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The rebuild makes one empty range of the whole span (`internal/placement/rebuild/plan.go`).
But one report may replace at most 1,024 routes (`internal/placement/corroborate.go`), so that range
never gets its route.

**Fix.** The plan joins at most 513 neighbouring pieces into one range, so a wide span is rebuilt as
several. That holds too where all the keys come from one replica.

**Cost.** The command lists a wide span in several lines.

**Second reader.** A part has at least as many pieces as routes, so the bound holds for any
survivor. The same limit meets a range that honest merges have made of over 1,024 routes which a
stale member still has after `recover`. By the code, that report is refused with the advice to run
`meridian range purge`. It was not staged.

**Tests.** `TestRangeRecoverFinishesForAWideSpan` in `internal/lab/checks/safety`.
