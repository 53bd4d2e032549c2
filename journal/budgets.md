# Budgets

**Problem.** Repair must be fast (a node's 560 GB in five minutes, a rack's in an hour) and must not hurt the
foreground. The protocol has no acknowledgement: the planner learns that a copy has ended from a report, which is
late. And a new leader does not know what its predecessor began.

Figures are from `meridian sim`, in simulated time, with reports up to 1 s late, unless they say otherwise.

## Reserve rates, and do not count tokens

A token bucket bounds the mean. But commands that were delayed arrive together, and a successor does not know how
full the bucket was. So each copy is told its rate, and reserves that rate and its bytes in five accounts (source,
target, both racks, cluster) until a report shows it done. The sum of the reservations then bounds the real rate at
every moment, which is what the simulator checks, ten times a second.

The price is the time between a copy's end and its report, in which the reservation is idle. Slower copies, and
more of them, make that share smaller but the last copies longer. `dead-node`, seed 1, where the least is 141 s:

| copies at once for each node | 1 | 2 | **4** | 8 | 16 |
|---|---|---|---|---|---|
| repair over the least | 1.34 | 1.18 | **1.12** | 1.17 | 1.98 |

At 16 the cluster's bytes in flight run out before its rate does. The order of the queue mattered as much:

| | over the least |
|---|---|
| **longest queue's source first, largest range first** | **1.12** |
| ranges in order of ID | 1.22 |
| sources in order of ID | 1.37 |

A copy comes from the range's leader, and the dead node's ranges are unevenly led. The source with the most has
nearly as much to send as the whole repair has time for, so it must never wait.

The defaults follow from the rack: 11.2 TB within the hour needs 3.1 GB/s, so the cluster has 4 GB/s. A node has
40 MB/s of its 100, and a rack 400 MB/s. Raising them builds no backlog (PD's 4138): there are never more than four
copies at a node, and never at more than it says it can do.

## Across a failover

A node's heartbeat counts its copies. Until all ranges have reported, or for a minute, those are reserved, and so
is every lane of a node that has not been heard. Without that, `failover-flood` is over budget for 9.2 s and
resumes repair in 1.6 s; with it, for 0 s and in 2.1 s. The cost grows with lateness: with the defaults, 100 nodes
that are late at once hold the whole cluster budget, and new copies wait for them for up to that minute.

## What random scenarios found

The five named scenarios had no breach from the first run on. `TestRandomScenarios` mixes faults and orders in small
clusters with tight budgets. It failed on 3 of its first 60 seeds, 11 of the next 500, and 7 of 1,500 after that:

- A move was given up before its learner had been reported, and its reservation released while the copy ran.
- A late node turned "silent" after 15 s, and its copies were no longer assumed, though they take up to 26 s.
- A learner that a successor found was given a rate, on top of those assumed. It may not have been running at all.
- A range had grown between its report and its copy. Reserving the new size when it was reported was not enough,
  so the command now names the bytes reserved, and a range that has outgrown them refuses it.
- Ranges over `split_bytes` outlasted the minute, and the size, that a successor assumes. They are now split first.
- A copy was granted one byte a second, from the stale limit of a rack that had just come back.
- A repair loop: an adopted copy was promoted, dropped as the fullest of four, and added again, for ever.
- A merge that an operator had asked for kept a range one replica short, for ever.

Reading the real storage node showed one more, which the simulator had assumed away: a new range leader restarted
a copy at once, from a node whose budget knew nothing of it. It now waits to be granted a rate.

## Shrinking

Each node's budgets shrink by a quarter for each heartbeat in which its p99 is 1.3 times its quiet figure, and
grow back by a thirty-second. A rack's and the cluster's shrink by the mean of their nodes'. They stop at a
sixteenth, since the foreground may be slow for reasons of its own. Copies that are running keep their rate, so the
effect takes one copy's time, about 10 s. A new leader has no quiet figure: it takes the first that it hears,
which in the middle of a repair is too high, so it throttles less until the repair has ended.

## On real processes

`meridian bench repair` starts 24 storage nodes in 6 racks, with 480 ranges of 4 MB of real data that each declare
96 MB, and runs the bank at 300 transfers a second. It kills a node, then a rack, and times the bank from the end
of the wait until every range is whole. The nodes' own limit on copies is lifted, so only the budgets hold them back.

**The target of 1.5 times the quiet p99 is met at a third of that rate**, since copies left the node's loop: see the last
section. Every run in the first table healed by itself with no violation, but all
were on a machine with 32 cores and a load average of 60 to 500, where the quiet p99 itself ranged from 30 ms to 12 s.
The first two were saturated before any fault and were stopped. The rate was then halved, so **the table below is at
`--rate 150`**. Runs at that rate were saturated too, which points at the machine, and the default is 300 again.

| budgets | load average | quiet p99 | repair of a node | repair of a rack | quiet again |
|---|---|---|---|---|---|
| off | about 170 | 83 ms | 1,536 ms (18 times), for 2.7 s | 6,345 ms (76 times), for 7.7 s | 8,929 ms |
| on | 70 to 540 | 3,531 ms | 71 ms, for 23 s | 122 ms, for 64 s | 74 ms |
| on | about 100 | 32 ms | 62 ms (2.0 times), for 14 s | 164 ms (5.2 times), for 52 s | 40 ms |
| on, with the pace below | 70 to 250 | 30 ms | 3,619 ms, for 35 s | 31 s, for 153 s | 46 ms |
| on, with the pace below | 110 to 380 | 12 s | 30 s, for 43 s | 52 s, for 81 s | 59 s |

The first three rows show that the budgets are what protects the bank, by a factor of 10 to 50. The third is the only
one with a steady machine, and it misses. There, a node's repair was a single wave of 60 copies, all allowed before any
had ended, and a copy hurts as it ends, when its 4 MB are written and synced in the node's one loop. So with clients
about, all nodes now begin on one lane and gain the rest over 24 s, and slow down together when the sum of their p99s
rises by 15% (`surveyPace`). That costs `dead-node` 1 to 3%. Whether it is enough is not known: in both runs with it
the machine was swamped, and in the first the bank was already 8 s behind before the rack's repair began. If a quiet
machine still misses, the next thing to try is to ingest a copy as a table file, outside the loop.

On a 32-core VM that ran nothing else ([conditions](measurements.md#repair)), 300 transfers a second also filled the
cluster's ten cores before any fault, with a quiet p99 of 12 to 14 s. Its host was busy, but that rate is probably too
much for ten cores in any case. With `--rate 100`, at e3587df, one run each:

| budgets | quiet p99 | repair of a node | repair of a rack | quiet again |
|---|---|---|---|---|
| on | 27.0 ms | 30.3 ms (1.12 times), for 32 s | 55.7 ms (2.07 times), for 77 s | 22.6 ms |
| off | 24.3 ms | 801 ms (33 times), for 1.5 s | 2,949 ms (121 times), for 4.5 s | 3,609 ms |

## Copies leave the loop

A finished copy went into the turn's batch: 4 MB were written to the log and synced while the node's clients waited, then flushed,
then compacted, on a disk that all 24 nodes share. Now a copy that replaces nothing is streamed into a table file as it arrives,
and the loop only links that in (`store/staging.go`). A copy over an existing replica still goes through the batch, where it
is atomic with that replica's votes. At `--rate 100`, one run each:

| | quiet p99 | repair of a node | repair of a rack | quiet again |
|---|---|---|---|---|
| before; a shortened run on a shared machine | 13.8 ms | | 28.7 ms (2.08 times) | |
| after; the same | 20.4 ms | | 21.9 ms (1.07 times) | |
| **after, at 55b56fd; the whole run, alone on the machine** | 12.0 ms | 13.7 ms (1.14 times), for 32 s | **15.9 ms (1.32 times)**, for 48 s | 15.9 ms |

**300 transfers a second still fill the ten cores** before any fault. The profile is flat: a quarter is system calls, a fifth Go's
scheduler waking for single messages, and a ninth applying writes. A transfer is three reads and six replicated writes, and the
auditor makes 2,500 reads for each snapshot. The default stays, so that the miss stays in sight.

## Between a copy's end and the next one's start

At 20 times the budgets a copy lasts half a second, and its rate stood idle for about as long again: a tick until the leader
noticed that its learner was missing, one or two until it noticed the end, and up to 100 ms for the planner's next round. Now the copy begins
as the learner is added, its end is reported at once, and a round that gave commands is followed within 25 ms. A copy also sent a
frame for every 256 KB that it was charged, 300,000 a second at 80 GB/s, and now sends ten a second besides its real data. Only the
[full-size run](full-size.md) measures these, and only together.

## Few sources

A laid-out node shares its ranges with 72 pairs of partners, and only a range's leader sends. `cluster --copysets 72 --uneven 0.4 --load 0 --delay 200ms`
is much like that: its dead node took 208 s, where real ones took 202. A leader hands a waiting range to its partner when its own queue is:

| | repair over the least, seeds 1 to 3 | transfers | `dead-node` | transfers |
|---|---|---|---|---|
| twice the partner's, and 8 more (as it was) | 1.52, 1.60, 1.50 | 1,350 to 1,570 | 1.12 | 14 |
| 8 more | 1.46, 1.52, 1.43 | 1,750 to 1,980 | 1.14 | 205 |
| 2 more | 1.39, 1.42, 1.36 | 2,110 to 2,340 | 1.13 | 1,034 |
| **an eighth and 2 more** | **1.38, 1.44, 1.38** | 1,940 to 2,170 | 1.14 | 634 |

Most of what is left belongs to the layout. Pairs overlap, and of the 576 GB of node 65, 41 can come from only six nodes: 170 s at their
budgets, where the cluster's allows 144.
