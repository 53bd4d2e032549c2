# late-election-old-time: the first timestamps after a pause were as old as the pause

**Status:** fixed.

**How it showed.** All members were paused for 48 s, and the election that followed took 1.2 s. The first 15 timestamps were
in order, but over 45 s behind the clock. A lock that is taken with one has already expired.

**Found by** run 6 of [the check of every promise](../runs/promise-check.md). Release 0.1.0 has it too.

**Cause.** Timestamps are held back until the clock has made up for a pause, but for at most 1 s after the member woke. Only a
leader can make up for it.

**Fix.** If a pause is still left out when a member begins to serve, that second begins then. It runs only while a majority of the
wall clocks is heard. Timestamps then wait for the new ceiling, however long that takes.

**Second reader.** No order of waking let an old timestamp out, in 42 runs on real processes. Slow disks did, in 3 runs of 3
with 1.5 s for each sync, since the first fix did not wait for the ceiling. The second fix waited for 3 s more.

A further reader broke that in the simulator, with followers whose disks stalled for over 4 s, and removed the limit. Then 1,000 random
orders of waking and stalling, in groups of three and five, gave no old timestamp to a request from after the pause. That was not run on
real processes.

The next reader looked for a wait without end, in 300 simulated pauses with wall clocks that were wrong by up to 400 days, and with a
minority down. The only runs that stalled had disks that took 0.4 s or more for each sync, and the same ones stalled with the limit.
Disks that take 2 s or more for each sync do prolong
the wait, in some runs beyond the 16 s that were watched.

**Cost.** While the wall clocks [disagree about a pause](pause-lag.md), each new leader holds timestamps back for 1 s.
After a pause with stalled disks, they wait until a majority can store a ceiling within its 3 s.

**Tests.** The four in `internal/lab/sim/groupsim/late_election_test.go`.
