# A throttle that needs evidence

**Summary.** [The old throttle](budgets.md#the-first-throttle) cut the copy budgets whenever latency
rose, so on noisy machines a repair took three to seven times as long as the budgets allow, and the
foreground was no better off. Now a rise only starts a trial, in which copies are slowed, sped up
and slowed again, and they lose rate only if latency follows both changes. With a node's budget
doubled as well, a dead node is repaired as fast as under a tuned PD but a dead rack is not, and on
one-core machines the foreground's p99 still misses its target.

## How it was measured

`meridian-lab bench repair` runs the bank, a workload of transfers that stands for the foreground.
It kills a node and then a rack, and times each repair from the end of its wait. The *bound* is the
least time that the budgets allow: the lost bytes over the sum of the live nodes' budgets. A *quiet*
figure is one with no copy running. The benchmark reads only routes and the nodes' own counters, so
with `--watch` it measures other machines, and with `--pd` PD.

- **Real machines** are 12 VMs of one core in 6 racks, and one of four cores for three members and
  the bank. The network is tunnelled, with a round trip of 2 ms, and the tunnels use the VMs' cores.
  Four such clusters ran at once, and builds changed places between rounds. Their hosts stall: with
  no copy running, single transfers took up to 1 s. A p99 of 600 transfers is therefore rough.
- **One machine** is a VM of 8 cores, with the same processes on seven of them.
- There are 600 ranges of about 100 MB. **8 MB of each are real, and 4 MB on one machine;** the rest
  is declared, and is paced but not sent. A dead node is 14.8 GB, and a rack 31.7 GB.
- The bank makes 30 transfers a second on 2,000 accounts. On real machines its periodic audit was
  off, since that alone doubled the quiet p99. At 100 a second those machines fell behind with no
  fault.

Runs that name no commit were made on builds between 3a2ae3b and c0ade60, or on drafts of those. The
bound on one node's part in the mean latency came after all of them.

No run that reached the bank's final check found a violation. Runs that were cut short for the next
round did not reach it.

## The designs

1. **A threshold** (a3ea655). Budgets shrink while latency is above its quiet figure.
2. **One pause** (fd7edcf). After a rise, copies drop to an eighth for 2.5 s. If latency falls, they
   are to blame.
3. **A trial of three stretches of time** (c7d9fff, c0ade60), which is kept. The rise itself is no
   evidence. It was picked for being high, and so is likely to fall anyway (regression to the mean).
   Copies run slowly, fast and slowly, and the lowest fast sample must exceed both slow stretches by
   a factor of 1.4, and by the noise.

In the simulator, a node of 20 dies and the bound is 37 s. Each cell is over 20 seeds, and the first
four columns of figures are the repair's time over the bound. Without any throttle the first four
rows take 1.23 times the bound, and the last two raise latency 3.7 and 6.2 times.

| what raises latency | one pause: median time over bound | 90th percentile | trial: median | 90th percentile | trial: latency over quiet |
|---|---|---|---|---|---|
| nothing | 1.23 | 1.24 | 1.23 | 1.24 | 1.04 |
| jitter of 30% | 1.24 | 2.47 | 1.24 | 1.29 | 1.04 |
| a neighbour's bursts, threefold | 1.27 | 3.49 | 1.27 | 1.35 | 1.04 |
| a neighbour that stays, threefold | 1.52 | 3.39 | 1.29 | 1.33 | 1.04 |
| the copies | 4.23 | 4.28 | 4.12 | 4.25 | 1.34 |
| the copies, with jitter | 3.95 | 4.18 | 3.28 | 3.71 | 1.75 |

The last column is only what copies add. A burst can still fit the fast stretch: the worst of the 20
took 2.7 times the bound. On real machines, with 80 MB/s for a node and a bound of 16.8 s:

| conditions | design | repair, s | quiet p99, ms | p99 in repair, ms |
|---|---|---|---|---|
| a neighbour takes the core in random bursts of 2 s; 1 MB real | threshold (e1802fd) | 77.3 | 102 | 260 |
| | trial, by the fast stretch's mean | 31.4 | 80 | 134 |
| | **trial, by its lowest sample** | **21.1** | 115 | 145 |
| | the same again | **20.9** | 84 | 121 |
| links of 40 Mbit/s, which carry three quarters of the budget | none | 62.2 | 75 | 39,289 |
| | one pause | 77.1 | 66 | 394 |
| | **trial, by the mean** | 73.3 | 69 | 450 |
| | PD, with each node limited to 40 MB/s by hand | 52.9 | 76 | 633 |

The threshold's run also had that version's storage nodes.

The thin links show that a throttle is needed: without one the bank collapsed, and copies timed out
and began again. One pause hurts clients a little less there, since it has no fast stretch, but it
mistakes noise for harm.

A throttled copy keeps its reservation and is told a lower rate, so a change shows within a second.
Before, it showed only as copies ended. While any range is short of replicas, copies keep a quarter
of their rate outside the slow stretches. On the thin links that floor, and not the throttle, set
the p99.

## What real machines taught

- **A margin must know the noise.** My first trial compared three samples with a fixed 16%. Real
  samples varied by 35%, so it blamed the copies, took its lowest stretch for the quiet figure, and
  cut them to their least rate. The repair took 120 s, against the threshold's 111 s. The alarm is
  now a CUSUM that is scaled by the measured noise.
- **Most of that noise was ours.** Each report read up to 8 MB of its range to measure it, which was
  a third of a node's processor time. Measuring only after enough has changed took the bank's quiet
  p99 from between 250 and 320 ms to between 78 and 93 (`store/remeasure.go`).
- **Queues outlast a pause.** On the thin links, latency was still 200 ms after 2.5 s, and the trial
  took that for the quiet figure. The p99 was 21,217 ms. A slow stretch now lasts while latency is
  falling, which gave 3,080 ms. Starting at half the rate gave 1,663 ms, and sending frames of
  32 KiB instead of 256 KiB gave 450 ms.
- **A trial at a throttled rate cleared the copies of blame,** because they were harmless at that
  rate, and they then grew back unchecked. The simulator found this. Such a trial now needs a third
  of the margin.
- **Each node's throttle repeated the cluster's trial.** It now sees only its latency over the mean.
- **A range that is written at 40 MB/s was still never repaired,** and grew to 3.5 GB. Its learner
  counted as caught up at a second behind, which is more than the 16 MB of log that were then kept,
  so the copy began again. The leader now keeps the longer log until the learner is within reach of
  an ordinary one (706f541).
- Copies are ingested into Pebble's lowest level (`IngestSplit`). One pair of runs showed no gain in
  p99 beyond the noise: 895 ms before and 888 after.

## Against PD

PD a186e0cc was built without its dashboard and metering, and ran as one member. Nodes copy at up to
100 MB/s. Its best limits were `replica-schedule-limit=2048`, `max-snapshot-count=64`,
`max-pending-peer-count=1024`, `patrol-region-interval=1ms`, no limit on removals, no balancing, and
an `add-peer` limit of 45 to 60 a minute. With no such limit it filled a few nodes at a time and
took 88 s. With 40 a minute it took 23.0 s and 59.2 s. Ours ran with its defaults, at 65227fd.

| real machines | quiet p99, ms | node, s | its p99, ms | rack, s | its p99, ms |
|---|---|---|---|---|---|
| Meridian | 68 | 24.2 | 123 | 75.0 | 300 |
| Meridian | 56 | 19.0 | 123 | 52.3 | 308 |
| Meridian | 44 | 18.7 | 140 | 57.6 | 277 |
| Meridian | 53 | 21.1 | 92 | 49.5 | 388 |
| PD, 60 a minute | 54 | 21.5 | 434 | 43.9 | 413 |
| PD, 60 a minute | 48 | 21.4 | 191 | 42.3 | 619 |
| PD, 50 a minute | 55 | 21.2 | 132 | 47.2 | 335 |
| PD, 45 a minute | 51 | 21.4 | 160 | 50.4 | 393 |
| the bound | | 16.8 | | 44.0 | |

| one machine | quiet p99, ms | node, s | its p99, ms | rack, s | its p99, ms |
|---|---|---|---|---|---|
| Meridian | 16.4 | 19.4 | 19.8 | 48.1 | 19.2 |
| PD, 60 a minute | 19.4 | 22.1 | 33.5 | 44.3 | 34.6 |
| the bound | | 17.0 | | 45.6 | |

PD is faster for a rack, because it lets a node receive 100 MB/s where our budget is 80, and it
never slows down. In our slowest run the throttle blamed the copies, which did raise the nodes'
latency.

**The defaults were 40 MB/s each way, and are now 80 in and 100 out.** At 40, with no throttle, the
node took 42 s. A source gets more because a dead node's rack holds none of its ranges, and so sends
nothing. The price is on hardware that bears less than 80 MB/s: clients suffer for about 10 s until
the trial is over, and the floor is twice as high. Such a node should declare its rate.

**A repair's copies borrow whatever budget is idle,** so a repair no longer ends with a few slow
copies. Each used to be held to one *lane*, a quarter of a node's budget. Drains used to rely on the
old throttle's slow start, and now get one more lane every 10 s.

## Budgets across a failover

A successor trusts a node's count of its copies. A predecessor's command that arrives after that
count adds a fifth lane, which is 50 MB/s against 40. Now a copy carries the fence of its grant, and
neither end begins it once it knows a later one. I could not bring this about by chance in 200
simulated runs with frequent failovers, so `TestCopyThatADeposedCoordinatorGrantedIsRefused` forces
it.

A copy gives borrowed budget back when its sender learns of a new leader, or a second after its last
accepted heartbeat. A sender that is cut off at the moment of a failover can therefore exceed its
share for up to that second. That has since been replaced: a sender
[lists its real rate](copy-grants.md) to the new leader.

A rack of 71.5 GB, with 1 MB real in each range, took 96.8 and 101.3 s while the leader was killed
every 30 s, and 99.5 and 103.5 s on the neighbouring cluster without that.

## The simulator's predictions

It now has jitter and a busy neighbour. Its hardware was fitted to the nodes' measured latency, with
`--link-mb 200 --latency 13ms --noise 0.12 --delay 100ms`. For the thin links it was fitted after
the run, so that row is no forecast. It predicts times, and not the bank's p99.

| run | simulated, s (three seeds) | real, s | error of the medians |
|---|---|---|---|
| a node | 20, 20, 24 | 18.7, 19.0, 21.1, 24.2 | 0% |
| then a rack | 49, 51, 53 | 49.5, 52.3, 57.6, 75.0 | 7% |
| a large rack | 97, 99, 103 | 99.5, 103.5 | 2% |
| the same, with failovers | 99, 100, 103 | 96.8, 101.3 | 1% |
| a node, beside one that declares 1 MB/s | 22, 22, 22 | 23.9, 26.1 | 12% |
| a node, on thin links | 60, 62, 71 | 73.3 | 15% |

It did not predict the run of 75 s, nor the written range's failure: it does not model a learner
that must catch up.

## What remains

- On one-core machines the bank's p99 is 1.7 to 7.3 times its quiet figure during repair, as under
  PD. Stalls of single nodes set it, and they are too rare for a trial of 7.5 s to attribute.
- Harm that comes many seconds after a copy, such as a compaction, escapes a trial too.
- The benchmark leaves appended bytes out of what was lost, and counts balancing in what was copied.
  So "each byte once" rests on a log of each copy, and not on its totals.
- A voter that falls 16 MB behind a range which is written that fast still needs a copy.
- No run had ranges that were wholly real, a capped disk, or more than twelve storage nodes.
