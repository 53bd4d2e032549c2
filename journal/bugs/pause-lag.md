# pause-lag: time lags for minutes after a pause, and then jumps

**Status:** fixed.

**How it showed.** In the simulator, all three members were paused for a minute. One wall clock was an
hour behind, and its member woke before the third. Timestamps stayed in order, but were a minute behind
the true time for nearly 5 minutes, although two right clocks had confirmed the pause within half a
second.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The oracle judges a leap of its clock by the first wall clocks that it hears, and does not
judge again when the others arrive (`internal/tso/oracle/clock.go`).

**Fix.** The clock takes back as much of the gap as a majority has reached, and drops only what a
majority has not passed. The part between, about which the clocks that were heard disagree, is kept until
they agree or more are heard, however late that is. It passes from leader to leader as before. A
remainder of 5 s or less is dropped, because a step that small is never delayed.

**Cost.** None in speed: the change is in the leader's tick, and not in taking a timestamp. While such a
disagreement lasts, a majority of the wall clocks can move time ahead without the usual 5 minutes' wait,
by no more than the gap.

**Second reader.** The kept gap was followed through a change of leader, a second pause and a leap
of the steady clock. While it is kept, a later pause holds timestamps back for the whole second that
`behindAfterPause` allows. An only voter that wakes with a slow clock before its learners still
drops the gap, since it is then a majority. Neither affects order, and nothing was changed.

**Tests.** `TestTimeCatchesUpAfterAPauseThoughOneWallClockIsBehind` and
`TestTimeCatchesUpOnceALateMemberConfirmsAPause` in `internal/lab/sim/groupsim`, and its storms on fresh
seeds.
