# late-election-old-time: the first timestamps after a pause were as old as the pause

**Status:** fixed.

**How it showed.** All members were paused for 48 s, and the election that followed took 1.2 s. The first 15 timestamps were
in order, but over 45 s behind the clock. A lock that is taken with one has already expired.

**Found by** run 6 of [the check of every promise](../runs/promise-check.md). Release 0.1.0 has it too.

**Cause.** Timestamps are held back until the clock has made up for a pause, but for at most 1 s after the member woke. Only a
leader can make up for it.

**Fix.** If a pause is still left out when a member is elected, that second begins then.

**Cost.** While the wall clocks [disagree about a pause](pause-lag.md), each new leader holds timestamps back for 1 s.

**Tests.** `TestTheFirstTimestampIsOnTimeThoughTheElectionAfterAPauseIsLate` in `internal/lab/sim/groupsim`.
