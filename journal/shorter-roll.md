# A shorter roll was not taken

In a group of three, a member that reboots beside a lost one stops timestamps for 33 to 37 s. Most of that is the wait for [the roll](roll.md) to run out, in case the rebooted member is a copy whose original still runs.
Three constants would halve that. **We kept today's,** because the shorter roll stops timestamps in faults that are now ridden out.
The other design is "roll: let a roll last 10 s", which "roll: let a roll last 30 s again" removes.

| | today | the shorter roll |
|---|---|---|
| `RollValidity`, s | 30 | 10 |
| `renewMillis` in package `roll` | 5,000 | 2,000 |
| `leastStuck` in package `recovery`, s | 10 | 3 |
| Simulator: the stall when one member reboots and another is lost, s | 32.7 to 37.2 | 15.6 to 16.9 |
| The same with five members, s | at most 1 | at most 1 |
| Simulator: with one member away, timestamps outlast most keepers by, s | 25.4 to 27.9 | 8.4 to 9.2 |
| Under load: the p99 wait through that reboot, s | 37, 38, 46 | 18, 18, 19 |
| Under load: the longest wait while a member is away, and the keepers are for 15 s, s | 0.08, 0.06, 0.29 | 5.8, 6.3, 7.7 |

The simulator's rows have five seeds each. The others are three alternating runs of `bench all` with 3,000 gateways, 600,000 timestamps a second and 400,000 ranges, on 10 cores of a crowded machine.
That is less than the target's load. No answer was wrong. The two events were written for this trial, and the made-up nodes were taught to show their rolls. Neither was kept.

In all three of today's runs and one of the others, timestamps resumed, but some requests were still overdue when the run gave up after 60 s. Those builds had [the bug of waiting lookups](bugs/waiting-lookups-fill-a-core.md).

## Why

- **The gain is for a double failure,** whose stall would still be 16 s. Five members do not have it at all.
- **The price is paid whenever one member is away,** as in every rolling upgrade and for all of a lost zone. Nine seconds of slow disks or links at most keepers would then stop timestamps, and a lost zone is just when the other nodes are overloaded.
- A group would try to recover by itself after 3 s without a leader. Elections on slow disks have taken 15 s, and a recovery ends what the members have agreed so far. We did not try that case.

Neither choice bears on P1. A recovery reads the time to wait from the roll, and not from its own constant, so a later release can still change this.
