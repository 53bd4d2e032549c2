# endless-splits: a range that no bound divides is split without end

**Status:** fixed.

**How it showed.** 20 MB of raw keys such as `account/000123` became over 1,000 ranges. With
`split_bytes` at 2 MB, 3 MB of one key's versions became 410. In both cases the range that held the data
was not repaired after a node died.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** `Middle` in `internal/store/mvcc/measure.go` offered a bound above all the raw data. When no
key divides a small range, `internal/store/command.go` cuts halfway between its bounds. Each such split
succeeds and makes an empty range, and the planner ranks the next split above the repair
(`internal/placement/planner/need.go`).

**Fix.** `Middle` offers only a bound with data on both sides. A cut between the bounds is made only if the
range declares more than it holds, or holds less than any `split_bytes`. And a range that lacks a replica
waits only 10 s for its split. It used to wait a minute under each new leader, so frequent failovers kept it
from ever being repaired.

**Cost.** A range whose split takes over 10 s to find its key is repaired whole, and split afterwards.

**Tests.** `TestMiddleHasDataOnBothSides` in `internal/store/mvcc`, and
`TestARangeThatCannotBeSplitIsRepairedThroughFailovers` in the placement simulator. On real processes there
are `TestOneKeysVersionsAreNotSplitForEver`, and `TestRawKeysWithOnePrefixAreNotSplitForEver`, which runs only
when named.

**Second reader.** Both tests on real processes passed. By reading, each split now divides the data,
or halves a declared size that exceeds it, so they end. Raw keys that share their first 8 bytes
still stay in one range, however large.
