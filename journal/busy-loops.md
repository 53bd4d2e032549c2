# Busy loops: why our p99 was four times a bare counter's

**Summary.** A frontend serves its gateways from several event loops, and at the peak load the p99
wait was set by whichever loop had the slowest core. Loops now take work from a sibling that is
behind, spin instead of sleeping while the frontend is busy, and get their packets from a socket
filter that spreads gateways evenly. In the best runs the p99 fell from between 0.84 and 2.2 ms to
between 0.26 and 0.36 ms, for about a tenth more CPU, but other runs showed no gain.

> **Later work.** [Pacing](pacing.md) removed the queue in a saturated frontend, measured these
> three techniques again, and kept them. Gateways now [choose a frontend](choosing-a-frontend.md) by
> measuring it.

On a quiet Xeon VM, the TCP floor, a bare counter with no consensus, had a p99 of 0.4 to 1.5 ms. We
had 2.8 to 5.3 ms, although our median was only 0.3 to 0.7 ms.

All figures are from 2,500 gateways at 1.5 million timestamps a second, with the servers on 10 cores
of that VM. Its host is shared. With nothing else running in the VM, the floor's p99 moved between
0.4 and 7.5 ms from one minute to the next, so whole runs could not be compared. Commit `caf072d`
has the rival designs behind switches, and **changes the design every 400 ms within one run**, so
that all of them meet the same noise. A figure from it is the median of the p99s of about 25 windows
of 100 ms, and can be compared only within its column.

## The cause

We suspected that loops were losing their cores to other threads. `perf sched` showed that they were
not: a follower's loop waited for a core for 1 to 13 ms in a whole second.

But the eight loops were 70 to 93% busy, and a core's speed changes with its neighbours on the host.
A loop that is a tenth too slow does not fall behind for ever, because its gateways put more
requests in each message while they wait. It settles in a state where all 312 of its gateways have a
message in its queue. A new request then waits for two rounds of them, one in the gateway and one in
the queue, which is 3 to 4 ms. **So the p99 was that of the slowest loop.** Nearly all of a loop's
time is spent in the kernel, and we found nothing to save there.

| design | p99 in run 1, ms | p99 in run 2, ms | p99 in run 3, at 1.1 million a second, ms |
|---|---|---|---|
| As it was: four loops that sleep, with packets spread by the kernel's hash | 2.8 | | 1.7 |
| **Four loops** with steering, a loop for polls, spinning and work stealing | **1.6** | | **0.70** |
| The same with five loops | 2.0 | 1.0 | 0.85 |
| Five, without work stealing | 2.7 | | |
| Five, all reading one socket instead | 1.9 | | |
| Five, not on threads of their own | 2.5 | | |
| Five, never spinning | | 2.5 | |
| Five, spinning for 10 µs | | 1.5 | |

So no single change did it:

- **Work stealing.** A loop with little to read takes a burst of packets from a sibling that has not
  read its socket for 100 µs. One shared socket did about as well until the cores were full, and
  then did worse: 3.1 ms against 2.1 to 2.9 ms.
- **Spinning, with a `sched_yield` on every pass.** Without the yield the p99 was 9 to 13 ms,
  because the spinning loops starve every other thread, including the Go runtime's own.
- **Packet steering.** A BPF socket filter of nine instructions, which needs no privilege, sends the
  quorum check's polls to a loop of their own, and spreads gateways exactly over the others. It also
  lets a quiet frontend use only one loop. At 150,000 timestamps a second the servers used 6.4 cores
  before and 4.2 after. At 15,000 they used 2.8 cores before and 1.6 after.
- Five loops were no better than four, and left no core for anything else. Reading bursts of 8 to 64
  packets made no difference that we could measure.

## Wrong guesses

**"A loop should spin when it is itself busy."** That was the first rule, and it had two stable
states. When the followers slowed, they polled the leader less often. The leader's loop then fell
below a third busy, and slept. The kernel woke it on the core of the follower that had sent the
poll, which slowed that follower further. Sampled every 200 ms, the p99 was 0.6 to 1.5 ms while the
leader's loop ran 95% of the time. It was 2 to 3 ms while that loop ran 45% of the time and waited
for a core for 25%. Now the roster, the list of frontends with their loads, says when loops may
spin: when a frontend is at a quarter of its capacity.

**"One full burst of packets means a backlog."** Any pause of 400 µs produces a full burst, so a
frontend always had every loop in use. It now takes sixteen full bursts in a row.

**"Gateways can even out the frontends by comparing their rates of messages."** A frontend that is
behind answers no more messages than one that is not. After a handover, the p99 was 2 ms for a
second, and then 5 to 6 ms for good. A roster that still listed the old leader had made gateways
avoid the new one, and yet the rates looked even. A frontend now also announces how much of its work
had to queue, and a gateway leaves out a frontend that it cannot reach. The p99 then returned to
normal in under 0.5 s, where it had taken 2.3 s.

**Gateways that had left their own frontend never went back to it.** We found that
[at full size](runs/full-size.md), and it mattered here too. In alternating runs, the p99 was 6.4,
4.1 and 2.7 ms without the fix, and 2.1, 1.2 and 3.1 ms with it. The floor's was 3.8 to 5.9 ms.

**The longest waits came from the load generator.** Every run had a wait of 12 to 25 ms, usually in
its second window. A worker process blocked in a write to its pipe while it held its only Go
processor. The pipe no longer blocks. With 640,000 ranges, the lab's simulated storage nodes also
took the workers' cores, so that a handover seemed to stall for 70 to 100 ms. Workers now have a
higher priority, and that stall is 20 to 38 ms. Neither change makes a frontend faster. A worker
still lags by 40 to 50 ms in about one run of five, and we do not know why.

## The result

`bench timestamps` ran for 6 s against a group that had been up for a second. The builds alternated,
each with its own client and load generator. A cell lists four runs.

| | p99, ms | p99.9, ms |
|---|---|---|
| the TCP floor | 1.05, 0.32, 3.2, 3.0 | 1.8, 4.9, 4.6, 3.7 |
| before (735dca0) | 0.84, 0.88, 2.2, 1.4 | 5.2, 2.8, 3.7, 10.0 |
| after (f369e76) | **0.26, 0.35, 0.36, 0.28** | 1.2, 1.0, 3.9, 0.67 |

**The five runs just before those were far worse.** They used `bench failover --kinds none`:

| | p99 in five runs, ms |
|---|---|
| the TCP floor | 2.9, 3.1, 2.3, 2.1, 2.2 |
| before | 5.7, 4.0, 1.4, 3.1, 3.0 |
| after, each with a median of about 0.1 ms | **0.34, 2.1, 5.6, 4.1, 4.6** |

Eight more runs, made to catch that happening again, all gave 0.24 to 0.39 ms. We have only a guess
at the cause. That command connects its gateways the moment that the group has formed. In three runs
of five some gateways began at the leader, and the two followers' shares were then as uneven as 59
to 41 for seconds. On a slower host, that would overload one of them.

## What it costs

Spinning fills the cores at the peak: a million timestamps take 6.1 s of CPU, where they took 5.6 s.
A spinning loop yields to any other thread, and stops spinning for 250 ms if a CPU-bound thread
shares its core. The gateways' keepalive checks had cost 0.6 of a core, so a gateway now checks its
spare frontends only every 4 s. The stock PD client gained nothing: its p99 was 26 and 31 ms,
against 28 and 29 ms before.

A flood of reports, in which every range reports to a new leader, is now the worst thing that
happens to the p99 on one machine, since there is no spare core to absorb it on:

| how the leader absorbs reports | typical p99 before the flood, ms | during it, ms | the flood took, in two runs |
|---|---|---|---|
| resting 3 ms for each 1 ms of work | 0.2 to 1.6 | 2.9 to 6.5 | 6.9 and 7.1 s |
| **resting 8 ms (chosen)** | 0.3 to 0.5 | 1.5 to 4.1 | 7.5 and 7.7 s |
| resting 3 ms, on threads of low priority | 0.4 to 2.8 | 1.0 to 4.1 | 8.1 and 8.2 s |

Low priority gained no more, and it risks that a starved thread holds the range map's lock. The
leader rests only while a *member's* frontend is busy, so with enough relays it does not rest at
all.
