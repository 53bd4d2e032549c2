# The target's load: what limits 10,000 uneven gateways

> The sweep over polled clients has been replaced by [an event loop](load-generator.md).

**Summary.** At the target's load the p99 was 24 to 34 ms, and we blamed the generator. With a cheaper client under it, the limit proved to be the members, and a pacer that
took a whole burst to react. The pacer now reacts within milliseconds and the loops prefetch their sessions, but the gain is within the noise, and **the target of 10 ms is not met.**

## Conditions

Runs are `meridian-lab bench all --ranges 0` under TLS, on quiet EPYC VMs of 32 cores, of which three members share 10. The target's load is 10,000 gateways by Zipf's law,
at 2 million timestamps a second, with bursts of 4.3 million for 50 ms in every 250. The even load is 2,500 gateways at 1.5 million. No run whose verdict we kept had a wrong answer.

## The roofline

In a burst the members answer 800,000 to 900,000 messages a second. To fit the gateways into that, each may ask once in 7 to 8 ms, which is the interval that the pacer finds.
A request that just misses its gateway's batch waits that long, so **the p99 cannot be much under 8 ms at this cost of a message.** In a profile of the members' cores before these changes, the kernel had 70%,
our code 27%, and 3% was idle. No kernel function that does work had over 2.6%. If our code cost nothing, the interval would still be about 4 ms.

## The generator, and a polled client

With `client.Polled`, the gateway's own loop reads the socket and times the batches, so there is no epoll event, goroutine or Go timer. `--client polled` drives the generator's clients so.
Each gateway keeps its own client and sockets. **Count this as the generator's gain:** few real gateways spin, and on one machine it also spares the members the work of waking them.

| target's load, one VM, 3 or 4 s each | p99, ms | answers read late at the p99, ms |
|---|---|---|
| default client | 362, 176 | 63, 9.7 |
| polled | 24.8, 19.8, 18.2 | 7.2, 5.0, 4.8 |

The first run met a starved host. The first form of `Poll` did not read before the least round trip so far had passed. A quiet gateway that had once met a queue then never measured a shorter one, which
we take for the reason why the quieter half had the worse p99. All polled runs above and in the next two sections had that fault.

## Each change by itself

These are single runs of the target's load on a second VM, with the polled client.

| change | messages a second | p50, ms | p99, ms |
|---|---|---|---|
| none, for 7 s | 695,000 | 3.6 | 19.1 |
| A. The interval rises within a burst (`frontend/surge.go`) | 697,000 | 3.1 | 15.8 |
| B. The leader takes gateways from the start | 732,000 | 2.4 | 24.1 |
| C. Three loops each from the start | 652,000 | 4.6 | 20.6 |
| B and C | 487,000 | 18 | 190 |
| A, B and C | 683,000 | 3.6 | 18.6 |
| B, C and D. D is that sessions are prefetched (`frontend/warm.go`) | 776,000 | 2.9 | 16.1 |
| A, B and D | 743,000 | 2.7 | 14.7 |
| all four, for 5 s | 751,000 | 2.4 | 13.6 |
| all four, with the default client | 750,000 | 2.4 | 18.7 |
| all four, with AF_XDP | 831,000 | 1.4 | 11.5 |
| all four, with 200,000 ranges and 10,000 lookups a second | 586,000 | 6.3 | 26.0 |

A and D were kept. D was not run alone: the rows suggest 10% more messages, and `BenchmarkColdSessions` shows 0.35 µs a message for the ciphers. B showed no gain, and would load the leader off peak.

**A** was first simulated, for one member and a third of the load. The median and the p99 were 3.1 and 13.0 ms without it. Twelve settings of its gain, threshold and greatest slope gave a p99 of 10.5 to 12.4 ms. Those that began at a
delay of 5% of a round made an even load with hiccups worse, by up to a third. The chosen one gives 2.3 and 10.5 ms. Its first form took the queue of a paused frontend for a burst, and two remedies failed
before the present one: ignoring what had arrived before the pause ended, and only requiring the queue to grow.

A fixed least interval of 3.5, 5 or 7 ms gave 18.3, 17.8 and 21.6 ms on the first VM, and was dropped.

## The p99.9 of the even load

It had [risen since 0.1.1](everything-at-once.md), and we suspected the leader's share of the gateways. The number of loops seems to matter more.

| single runs, default client | p99, ms | p99.9, ms | the slowest 1% of batches were held for this long at their p90, ms |
|---|---|---|---|
| as it was | 6.5 | 10.5 | 4.2 |
| B | 4.9 | 9.9 | 4.2 |
| C | 5.2 | 8.8 | 1.8 |
| B and C | 4.7 | 6.8 | 2.1 |

Members that share cores should have gone down to three loops by themselves. We guessed that once one had, the others waited too little for cores to follow. The commit
"frontend: let the last of several neighbours give up loops too" tried that, showed no clear gain below, and was reverted. **The regression stands.**

## Before and after

The two builds alternated on a third VM, for 4 s a run. "After" has A, D, that commit, and the mended `Poll`. The host grew quieter from run to run, which favours "after", and **the default client's gain lies within the
range of the runs before.** Our script cut off each run's count of wrong answers, so these runs must be repeated before they count.

| load and figure, in ms | before | after |
|---|---|---|
| target, default client: p99 | 25.6, 22.1, 16.0 | 22.1, 21.4, 13.7 |
| the same: p50 | 6.5, 4.8, 2.8 | 3.4, 3.4, 2.5 |
| the same: p99.9 | 33.8, 28.8, 21.1 | 39.9, 29.3, 22.0 |
| target, polled client: p99 | | 13.1, 16.9, 17.2 |
| the same with AF_XDP | | 12.5 |
| target with 200,000 ranges and lookups, default client: p99 | 36 | **297** |
| the same, polled client | | 16 |
| even, default client: p99 | 7.0, 6.1, 4.8 | 6.1, 4.6, 5.7 |
| the same: p99.9 | 11.8, 11.2, 8.7 | 10.0, 7.8, 10.1 |

A bare UDP counter on the same cores, without TLS or pacing, answered 1.34 to 1.41 million messages a second, where the members answer 0.8 to 1.1 million. At 1.5 million even requests a second, its p99 was 4.6, 3.8
and 5.3 ms for 2,500 gateways, and 23, 19 and 20 ms for 10,000.

## All changes together

These are three alternating runs of "journal: record the third run on real machines" and of c0d3ce96, each with its own generator, under TLS. No answer was wrong.

| p99, ms | c0d3ce96 | now |
|---|---|---|
| the target's load, with routes and 200,000 ranges | 4,850, 30, 1,614 | 162, 35, 31 |
| 2,500 even gateways | 5.0, 4.7, 5.2 | 5.6, 4.7, 4.9 |
| 2,500 stock clients | 42, 44, 39 | **54, 48, 49: worse,** probably from [the turnstiles](run-queues.md) |

A comparison with release 0.1.1, without TLS for that, met a starved host, whose processors waited for 9 to 92 s in a run. It shows no gain.

| p99, ms | 0.1.1 | now |
|---|---|---|
| the target's load, without routes | 26, 24, 28 | 52, 336, 21 |
| 2,500 even gateways | 6.5, 19, 6.1 | 48, 6.8, 7.9 |

## What is open

- **Spells of 180 to 360 ms with no fault** came in 4 of 14 runs without A, and in 1 of 16 with it. In the two that were traced, nine in ten of the slowest batches had been retried, and one member answered a quarter of its usual rate. We did not find what starts them.
- Every run's p99 falls for its first six seconds, from 30 to 60 ms to between 11 and 18. Short runs include some of that. The fault in `Poll`, and gateways that are still opening their third session, are the suspects.
- Lookups cost the members over a fifth of their messages.
- Stock clients, the busy gateway and the nap off peak were not worked on.
