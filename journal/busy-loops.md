# Busy loops: why the p99 was four times the floor's

**Problem.** On a quiet Xeon the TCP floor had a p99 of 0.4 to 1.5 ms and we had 2.8 to 5.3, at a p50 of only 0.3 to 0.7.

All figures are in ms, at 2,500 gateways and 1.5M/s with the servers on 10 cores of that VM. Its host is shared: with nothing else
running in the VM, the floor's p99 moved between 0.4 and 7.5 from one minute to the next. Whole runs could therefore not be compared.
`caf072d` has the rival designs behind knobs, and **changes them every 400 ms within one run**, so that all meet the same noise.
Figures from it are the median p99 of about 25 windows of 100 ms, and compare only within a column.

## The cause

We suspected loops losing their cores. `perf sched` said no: a follower's loop waited for one 1 to 13 ms in a whole second.
But the eight loops were 70 to 93% busy, and a core's speed changes with its neighbours on the host. A loop that is a tenth too slow
does not fall behind for ever, since its gateways batch. It settles where all 312 of them are queued, each waiting two rounds:
3 to 4 ms. **The p99 was that of the slowest loop.** Nearly all of a loop's time is the kernel's, and we found none to save there.

| | run 1 | run 2 | run 3, at 1.1M/s |
|---|---|---|---|
| as it was: four loops, the kernel's hash, sleeping | 2.8 | | 1.7 |
| steered, a loop for polls, spinning, helping: **four loops** | **1.6** | | **0.70** |
| the same with five | 2.0 | 1.0 | 0.85 |
| five, not helping each other | 2.7 | | |
| five, all reading one socket instead | 1.9 | | |
| five, not on threads of their own | 2.5 | | |
| five, never spinning | | 2.5 | |
| five, spinning for 10 µs | | 1.5 | |

So no one change did it:

- **Helping.** A loop with little to read takes a burst from a sibling that has been away from its socket for 100 µs. One shared socket
  did about as well until the cores were full, and then worse (3.1 against 2.1 to 2.9).
- **Spinning, with a yield on every pass.** Without the yield the p99 was 9 to 13: the spinners starve every other thread, the runtime's own among them.
- **Steering.** A nine-instruction socket filter, which needs no privilege, sends polls to a loop of their own, and spreads gateways
  exactly. It also lets a quiet door use one loop: 150,000 a second cost 6.4 cores before, and 4.2 after; 15,000 cost 2.8, and 1.6.
- Five loops were no better than four, and left no core for anything else. Bursts of 8 to 64 could not be told apart.

## Wrong guesses

**"A loop should spin when it is itself busy."** That was the first form, and it was bistable. When the followers slowed, they
polled less; the leader's loop fell under a third busy and slept; the kernel then woke it on the core of the follower that had
called, which slowed further. Sampled every 200 ms, the p99 was 0.6 to 1.5 while that loop ran 95% of the time, and 2 to 3
while it ran 45% and waited 25%. Now the roster says when loops may spin: when a door is at a quarter of its capacity.

**"One full burst is a backlog."** Any pause of 400 µs makes one, so every loop was always in use. It takes sixteen in a row.

**"Gateways can even out the doors by their messages."** A door that is behind answers no more messages than one that is not.
After a handover the p99 was 2 for a second, and then 5 to 6 for good: a roster that still listed the old leader had made gateways
shun the new one, and the counts looked even. A door now also says how much of its work met a queue, and a gateway does not count
a door that it cannot reach. Returning to normal then took under 0.5 s, from 2.3.

**Gateways that left home stayed away.** Found [at full size](full-size.md), and it mattered here too.
Alternate runs without and with the fix: 6.4, 4.1, 2.7 and 2.1, 1.2, 3.1, beside floors of 3.8 to 5.9.

**The generator made the longest waits.** Every run had a wait of 12 to 25 ms, usually in its second window: a worker's write to
its pipe blocked while it held its only processor. The pipe no longer blocks. With 640,000 ranges, the made-up storage nodes also took the
workers' cores, and a handover seemed to stall for 70 to 100 ms; workers now have a higher priority, and it is 20 to 38.
Neither change makes a door faster. A worker still lags by 40 to 50 ms in about one run of five, and we do not know why.

## The result

`bench timestamps` for 6 s against a group that had been up for a second, alternately, each build with its own client and generator:

| | p99 | p99.9 |
|---|---|---|
| the TCP floor | 1.05, 0.32, 3.2, 3.0 | 1.8, 4.9, 4.6, 3.7 |
| before, 735dca0 | 0.84, 0.88, 2.2, 1.4 | 5.2, 2.8, 3.7, 10.0 |
| after, f369e76 | **0.26, 0.35, 0.36, 0.28** | 1.2, 1.0, 3.9, 0.67 |

**The five runs just before those were far worse.** With `bench failover --kinds none`, the floor gave 2.9, 3.1, 2.3, 2.1 and 2.2;
the old build 5.7, 4.0, 1.4, 3.1 and 3.0; and the new one **0.34, 2.1, 5.6, 4.1 and 4.6**, each at a p50 of about 0.1. Eight more runs, made to catch
that happening, all gave 0.24 to 0.39. That command connects its gateways the moment that the group has formed, and in three runs of five
some began on the leader, and the followers were then as uneven as 59 to 41 for seconds. On a slower host that would overload one. It is a guess.

## What it costs

Spinning fills the cores at peak: 6.1 s of CPU for a million timestamps, from 5.6. It yields to anyone, and stops for 250 ms
beside a neighbour that takes whole time slices. Checks had cost 0.6 of a core, so spare doors are now checked every 4 s.
The stock client gained nothing (26 and 31, against 28 and 29).

A flood of reports is now the worst thing that happens to the p99 on one machine, since it has no spare core to run on:

| reports are absorbed | typical p99 before | during | the flood took |
|---|---|---|---|
| resting 3 ms for each 1 | 0.2 to 1.6 | 2.9 to 6.5 | 6.9, 7.1 s |
| **resting 8** | 0.3 to 0.5 | 1.5 to 4.1 | 7.5, 7.7 s |
| resting 3, on threads of low priority | 0.4 to 2.8 | 1.0 to 4.1 | 8.1, 8.2 s |

Low priority risks a starved thread holding the view's lock, and gained no more. Reports rest only while a *member's* door
is busy, so with enough relays they do not rest at all.
