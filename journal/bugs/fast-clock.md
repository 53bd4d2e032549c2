# fast-clock: one fast clock ends the wait of `range recover` early

**Status:** fixed.

**How it showed.** All three nodes of a range were cut off together, and the range was rebuilt on a spare
node. The leader's monotonic clock ran a third too fast, and every other clock was right. The rebuild
ended after 35 s instead of 47 s. The old range still had its lease of 40 s, and acknowledged a write
that the rebuilt range does not have.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A rebuild waits until the lost nodes' leases must have run out, and only the leader times that
wait (`internal/placement/givenup.go`, `internal/placement/rebuild/attempt.go`).

**Fix.** Each live storage node times the wait too, from when it is first told of the lost nodes, and
again in a new generation. The rebuild goes on only when the leader and half of those nodes agree, so
no one clock can end the wait. Waiting for all of them would let one stopped clock, or one liar, hold the
rebuild up. The command names the node whose clock it waits for. The sibling, a clock that stands still
on the lost nodes, is [suspended-range](suspended-range.md).

**Cost.** `range recover` now always waits 45 s after it has given the nodes up, even if they died long
ago, and again if most live nodes restart. A survey's answer has one new optional field. A node of
release 0.1.0 does not send it, and counts as agreeing.

**Second reader.** The wait was read against a restart of a live node, a new generation, a node that
is lost meanwhile, one or two live nodes, a liar, and nodes of 0.1.0. Each can only lengthen it, or
leaves it to the leader's clock as before. Nothing was changed, and only the tests below were run.

**Tests.** `TestOneFastClockDoesNotEndARebuildsWaitEarly` in `internal/lab/checks/safety` runs the
leader's clock a third too fast, and twice as fast. `TestHalfOfTheLiveNodesMustAgreeThatTheWaitIsOver` in
`internal/placement/rebuild` has a mutant, and `TestANodeTimesTheWaitAgainForEachNewLossAndGeneration` is
in `internal/store`.
