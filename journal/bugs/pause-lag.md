# pause-lag: time lags for minutes after a pause, and then jumps

**Status:** open.

**How it showed.** In the simulator, all three members were paused for a minute. One wall clock was an
hour behind, and its member woke before the third. Timestamps stayed in order, but were a minute behind
the true time for nearly 5 minutes, although two right clocks had confirmed the pause within half a
second.

**Cause.** The oracle judges a leap of its clock by the first wall clocks that it hears, and does not
judge again when the others arrive (`internal/tso/oracle/clock.go`).

**What may fix it.** Take the leap as soon as a majority of the wall clocks confirm it.

**Tests.** `TestTimeCatchesUpAfterAPauseThoughOneWallClockIsBehind` in
`internal/lab/sim/groupsim/wrong_clock_test.go` is marked as expected to fail.
