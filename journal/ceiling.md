# The ceiling, its jump at a failover, and the clock

**Problem.** A new leader must start above the old ceiling, which is ahead of the clock by design. If each leader set
its ceiling a window above where it started, 100 failovers would put time 300 s ahead. And if the ceiling followed the
leader's wall clock, one member in 2099 would poison it for good (PD 940, 6768).

## The jump

| option | ahead after 100 failovers | |
|---|---|---|
| ceiling = start + window | 100 × 3 s | by arithmetic; not built |
| wait until the clock passes the old ceiling | 0, but each failover stalls up to 3 s | not built: the stall is the number that we are judged by |
| a short window, 100 ms, and wait | 0 | not built: one slow fsync on two followers then stalls everything |
| **ceiling = max(clock + 3 s, start + 10 ms)** | 3.0 s at most, in the independent check on real processes | chosen |

A millisecond holds 262,144 timestamps, so the peak uses 6 ms of them a second. After a failover the physical part
simply stands still, up to 3 s ahead, while the counter works and the clock catches up. The 10 ms margin is all that one
failover can add. The cost: physical time jumps by up to 3 s, so a lock's time to live can run out early. That rolls a
transaction back and loses nothing.

The ceiling is proposed every 250 ms whatever the load: four log writes a second. If it is late, the physical part stops
50 ms below it, which leaves 13 million timestamps. So with both followers' disks hung the leader serves on.

## The clock

The first idea was the median of the members' wall clocks. It fails exactly when it is needed: during a failover only
two members are left, and the median of two is a coin toss. So the group has its own clock (`oracle.Clock`), which runs
on steady time and passes from leader to followers in every message. Wall clocks only steer it:

- forward to a time that a majority has reached, and slower if a majority is behind; two that disagree do nothing;
- by more than 10 s only after a majority has insisted for five minutes, so stepping every clock of a test machine by an
  hour and back leaves no trace;
- never by more than a year.

Only after a restart of the whole group are the wall clocks believed at once, since downtime and a step look alike.
If a majority is an hour ahead at that moment, timestamps are an hour ahead, in order, and run 10% slow once the clocks
are mended.

## What the simulator found

- One seed in the first 2,900 gave a timestamp an hour ahead, after a restart of the whole group, with never more than
  one clock wrong at a time. Messages there may be two seconds late, and could carry a clock that had since been put right.
  A reading now counts only if it answers a message of ours from the last 500 ms.
- That was not enough: four seeds in 37,000 did it again, with readings that were fresh but from different moments. A leader
  that nobody has told the time now reads each clock twice and takes the earlier. Then 100,000 seeds passed (c5c5678).
- With both followers' disks hung, service stopped after 6 s, though the ceiling had room. Their bound on replies that
  wait for the disk also dropped heartbeats. Heartbeats are now exempt.
