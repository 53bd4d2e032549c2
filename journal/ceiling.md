# The timestamp ceiling, and the group's clock

**Summary.** A new leader must start above its predecessor's ceiling, which is ahead of the clock by
design, so repeated failovers or one wrong wall clock could push timestamps far into the future. We
set the ceiling from a clock that the group keeps for itself, and that only a majority of wall
clocks can steer. After 100 failovers, timestamps are at most 3.0 s ahead, and no failover waits for
a clock.

> **Changed since.** The margin of 10 ms is now 2 ms for a term's first ceiling
> ([why](failure-detection.md#wrong-guesses)). The group's clock now also survives
> [a jump of the steady clock](rejoining.md#a-jump-of-the-steady-clock).

The ceiling is a time that a majority of the members has stored, and the leader hands out timestamps
only below it. If each leader set its ceiling a fixed window above where it started, 100 failovers
would put time 300 s ahead. And if the ceiling followed the leader's wall clock, one member whose
clock said 2099 would poison it for good. That happened to PD, in its issues 940 and 6768.

## The jump at a failover

| option | how far time is ahead after 100 failovers | verdict |
|---|---|---|
| ceiling = start + window | 100 × 3 s, by arithmetic | Not built. |
| Wait until the clock passes the old ceiling. | 0 | Not built. Each failover would stall for up to 3 s, and the stall is the number that we are judged by. |
| Use a short window of 100 ms, and wait. | 0 | Not built. One slow `fsync` on two followers would stall everything. |
| **ceiling = max(clock + 3 s, start + 10 ms)** | 3.0 s at most, in the independent check on real processes | Chosen. |

A timestamp is a physical time in milliseconds and a logical counter. One millisecond holds 262,144
timestamps, so the peak load uses up only 6 ms of physical time each second. After a failover, the
physical part therefore simply stands still, up to 3 s ahead, while the counter runs and the clock
catches up. One failover can add only the margin of 10 ms.

The cost is that physical time jumps by up to 3 s, so a lock's time to live can run out early. That
rolls a transaction back, and loses nothing.

The leader proposes a new ceiling every 250 ms whatever the load, which is four writes to the log
each second. If a new ceiling is late, the physical part stops 50 ms below the old one, which leaves
room for 13 million timestamps. So the leader goes on serving when both followers' disks hang.

## The clock

The first idea was to take the median of the members' wall clocks. That fails exactly when it is
needed: during a failover only two members are left, and the median of two may be the wrong one.

So the group has its own clock (`oracle.Clock`). It advances with the steady (monotonic) clock, and
the leader passes it to the followers in every message. Wall clocks only steer it:

- It moves forward to a time that a majority of wall clocks has reached, and runs slower if a
  majority is behind. Two wall clocks that disagree do nothing.
- It moves by more than 10 s only after a majority has insisted for five minutes. So stepping every
  clock of a test machine by an hour, and back again, leaves no trace.
- It never moves by more than a year.

The wall clocks are believed at once only after a restart of the whole group, because the members
then cannot tell downtime from a step of the clocks. If a majority is an hour ahead at that moment,
timestamps are an hour ahead too. They stay in order, and run 10% slow once the clocks are mended.

## What the simulator found

- One seed in the first 2,900 gave a timestamp an hour ahead after a restart of the whole group,
  although no more than one clock was ever wrong at a time. Simulated messages may be two seconds
  late, so one could carry the reading of a clock that had since been put right. A reading now
  counts only if it answers a message that we sent in the last 500 ms.
- That was not enough. Four seeds in 37,000 did it again, with readings that were fresh but were
  taken at different moments. A leader that has not inherited the group's time now reads each clock
  twice, and takes the earlier reading. Then 100,000 seeds passed (c5c5678).
- With both followers' disks hung, service stopped after 6 s, although the ceiling still had room. A
  follower bounds the number of replies that wait for its disk, and at that bound it dropped
  heartbeats too. Heartbeats are now exempt.
