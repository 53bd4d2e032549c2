# endless-splits: a range that no bound divides is split without end

**Status:** open.

**How it showed.** 20 MB of raw keys such as `account/000123` became over 1,000 ranges. With
`split_bytes` at 2 MB, 3 MB of one key's versions became 410. In both cases the range that held the data
was not repaired after a node died.

**Cause.** `Middle` in `internal/store/mvcc/measure.go` offered a bound above all the raw data. When no
key divides a small range, `internal/store/command.go` cuts halfway between its bounds. Each such split
succeeds and makes an empty range, and the planner ranks the next split above the repair
(`internal/placement/planner/need.go`).

**What may fix it.** Split only at a bound that has data on both sides. A range that cannot be split must
still be repaired, at any size.

**Tests.** `TestOneKeysVersionsAreNotSplitForEver` in `internal/lab/checks/safety/endless_split_test.go`
is marked as expected to fail. It covers one key's versions.
