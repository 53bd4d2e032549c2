# Recovery, restore, and changing members

**The problem.** PD's recovery asks the operator for an ID that is high enough, and leaves time to one wall clock
(tikv/pd 2576). We wanted no guessed number, and an old group that cannot come back.

## What was chosen, and against what

These were weighed on paper. Only the chosen ones were built.

**`recover` is online, `restore` is offline.** A survivor still runs, and its steady clock has kept the group's time,
which is better evidence than any wall clock. An online restore would need an empty group to restore into, and that
group would meanwhile be a new cluster that hands out timestamps.

**`recover` starts with one voter, `restore` with all.** With the others as learners, a recovery needs no new protocol:
admission and promotion exist, the old `--peers` stay valid, and the leader keeps calling the lost members, which is
what fences them. The same for `restore` looked simpler and was wrong: people who know etcd restore on *every* member,
which would make three leaders of three generations. So a restored log is a founding log, and rival ones are settled
before anybody serves.

**Generation and IDs follow time.** With "highest known + 1", two restores of one backup are equal whenever no storage
node remembers the first. The price is IDs of eight to twelve digits.

**The clock starts ten seconds below the ceiling, never more.** Left at the wall clock, under a ceiling an hour ahead,
the physical part of timestamps would stand still for an hour, and no lock would expire.

**Storage nodes answer from their disks.** The highest timestamp that each reports in heartbeats lives in the leader's
memory, so it is gone exactly when it is needed, and a restarted node has no state in memory until it has joined.
The heartbeat's figure now serves afterwards: `status` warns if it is above the ceiling.

## What this work found

| bug | how it showed | fix |
|---|---|---|
| **P1 and P2.** A member removed while cut off keeps running. Its name is added again at another address. Its door then counts itself as the namesake's witness for a deposed leader. | Reading, then the simulator, on seed 0. The first scenario passed: the thawed leader found news of its successor in its queue. | A name is never given to a second address. |
| A member that heard of a newer generation only exited. Restarted out of reach, it would vote again. | Reading. | It marks its log as lost, and passes the news on. |
| A restored disk would have counted as intact, so with one stale survivor and one empty member the group would go back to the stale log. | Foreseen; a mutant shows it. | Evidence of another generation counts as lost. |
| A relay that reached both groups took timestamps from either. | With the check removed, the drill's client gets `ErrWentBack`. | Doors remember the highest generation. |
| Stock clients were stranded when all members were replaced within a minute. Any member is a door, so their stream never ended and they never asked for the members again. | The drill hung in four runs, and passed in others. | Streams end silently at each change. Then 8 runs of 8 passed. |
| Our client ignored a first roster without a leader, and never tried a member that it had last seen down. | A wrong guess at the hang above, but a unit test showed it to be real. | With no door left, it tries every member. |
| Members started empty by mistake made every storage node exit, just when a restore needs them. | A drill. | A node that has joined passes over other clusters. |

The first form of the test for 2576 set the old group's clocks an hour ahead, and failed the history's check that
timestamps are near the true time, which was its own doing. It now keeps that check: the backup and the cluster's
clocks are an hour *behind*. With the storage nodes' timestamps left out of the floor, its client is never served again.

The first storm of membership changes reported many members that stopped. It had started members with peer lists of
additions that were never committed, or added them back while they were being told to stop. With that mended, 3,000 seeds
passed, down to two voters and with old and empty disks. Nothing was found against the barrier in `rejoin.go`.

## Measured

One run, on a shared machine with a load average near 170: three members, three storage nodes, the bank, and 20,000
timestamps a second from 50 gateways, for 45 s. Two members were killed and the group recovered; later all three were
killed and a backup from the start restored.

| | |
|---|---|
| `recover`, with its two surveys | 0.9 s |
| `restore` | 0.06 s |
| timestamps | 900,330 answered, no error, no violation; longest stall 2.0 s, of which 1 s was before `recover` was run |
| bank | 8,230 commits, 7 failed transactions, 63 snapshots, no violation |

## Still open

An old majority that nobody can reach keeps serving, and gateways do not know the generation, so one that can reach both
groups is protected only by `ErrWentBack`. A lone voter that restarts, or stays alone for five minutes, believes its own
wall clock.
