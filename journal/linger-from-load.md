# The linger follows from the load

**Summary.** With a linger fixed by hand the p99 at the target was 5.2 ms, and with [the controller](lingering.md) 9 to 18. Its traces showed that it let a quarter of the time overflow by design, and that each overflow
met two bugs. The linger now follows from the loops' measured load, and those bugs are fixed. Without placement the p99 fell from between 7.6 and 12.6 ms to between 5.3 and 6.5.
Beside placement it is the linger plus about 2 ms, and the linger depends on how many cores the loops have: **7 to 8.5 ms with eight, and 9.5 to 10 with seven.**

## Conditions

Runs are `meridian-lab bench all` under TLS, on EPYC VMs of 32 cores. One cluster changed its switches, waited 2 s, and was measured for 3 or 4 s. **Each figure is one such period.** No answer was wrong.
"The target" is 10,000 uneven gateways at 2 million a second on 10 server cores, "placement" adds a million ranges and 10,000 lookups a second, and "S" is 4,000 gateways at 800,000 a second on 4 cores.

## What the old controller did

It raised the linger while the pacer's interval had to exceed it, and let it sink otherwise. So it could rest only where bursts overflowed.

| old controller | linger, ms: 5th to 95th percentile | share of the time with a pause beyond it | Asks held or dropped a second, at each member |
|---|---|---|---|
| The target | 2.4 to 3.9 | 20 to 28% | 9 to 22 |
| With placement | 5.1 to 9.1 | 32 to 35% | 5 to 38 |
| S | 4.8 to 8.7 | 44 to 57% | 13 to 19 |

A burst is a fifth of the time, so every burst overflowed. An overflow cost far more than in the simulation, for two reasons that it lacks:
[full batches were dropped](bugs/full-batches-dropped.md) whenever the pause was small, and [the queue was hidden from the pacer](bugs/queue-hidden-in-deferrals.md).

## The rule

The load is the rate of messages, times the measured cost of one, over the number of loops. Each window of 16 ms says what linger would have brought a load of 0.88, supposing that messages fall as the linger
to the power of two thirds. The fifth highest of the last 64 windows is in force. So nothing has to overflow, a stall's few windows are ignored, and any linger is forgotten after a second.

| p99, ms | the target | with placement | S |
|---|---|---|---|
| The old controller | 12.6, 7.6, 8.1 | 11.5, 9.0 | 10.2 |
| That, and full batches are not dropped | 5.9 | 10.6 | 7.8 |
| The rule for a load of 0.75, with that fix | 6.3 | 8.6 | |
| The same for 0.85 | 5.6 | 9.6 | 7.9 |
| The same for 0.92 or 0.95 | 10.2 | | 6.9 |
| 0.85, with no pause at all | 4.9 | | |
| 0.85, and [clients read first](bugs/requests-outrun-reads.md) | 5.3 | 5.8 | 8.1 |
| Fixed at 4.5 ms, or with placement at 6 | 6.0, 6.3 | 11.1 | |

All these rows still had the hidden queue. With 0.85, a pause was in force for under 3% of the time. A flood of 6 million a second beside placement had a p99 of 16.6 ms, against 63.5.

[The prototype](lingering.md#the-problem) had such a rule too, and chose 7 to 14 ms. Its loops were not pinned, and its cost counted a send like a read, although the large passes that it looked at are mostly sends.

## Refinements, simulated

This is the simulation of [lingering](lingering.md#the-controllers-simulated). A cell is the p99 in ms.

| | target | 4 cores of 10 | in a flood | from 1 s after it | capacity half of what it seems | the same, with the queue in the network |
|---|---|---|---|---|---|---|
| No linger | 11.8 | 36.2 | 15.2 | 11.8 | 11.8 | 17.2 |
| Always 12% of room | 7.6 | 34.4 | 15.4 | | | |
| Room for 0.75 ms of work in each linger, and 12% at most | 7.4 | 30.9 | 14.0 | 7.4 | 11.0 | 16.7 |
| **And a frontend that needs a pause counts as full** | 7.4 | 30.3 | 14.2 | 7.4 | 8.9 | 12.9 |

The last row also lets a long round call for a rise only once. The old controller had 6.8 and 28.5 in the first two columns: the simulation has no noise, and so rewards leaving no room.

## The next bottlenecks

These are later runs, with all of the above. Their hosts withheld 0 to 0.4 cores, and rows with more are left out.

### Full batches that leave early

A batch of 32 requests did not linger. By the model those are 7% of a burst's messages, and a third of a flood's. The limit is now 128.

| | 32 | 128 |
|---|---|---|
| Simulated target: median and p99, ms | 3.9, 7.4 | 4.5, 6.9 |
| The same in a flood | 3.2, 14.2 | 4.9, 11.6 |
| The same on 4 cores of 10 | 8.5, 30.3 | 12.4, 27.8 |
| Real, without placement: median and p99, ms | 2.0, 5.8 | 2.9, 6.5; 2.7, 6.1 |
| The same: thousands of messages a second | 500 | 484, 492 |

**The real periods do not show the gain.** In that with 32, a message happened to cost 7% less, and the host was quieter. At equal lingers, an earlier pair with 96 had 6% fewer messages in its bursts.

### Lookups

The leader had two loops, and all other threads two cores, beside 2 million ranges. A cell lists periods.

| p99, ms | at the gateways | at the work gate | from the gate to the answer |
|---|---|---|---|
| As it was | 52, 42, 24, 73, 20, 22 | 9, 8, 0.5, 20, 5, 1.5 | 23, 14, 11, 14, 8, 10 |
| GOMAXPROCS is 4 or 5, and not 15 | 15, 30 | 3, 3 | 8, 9 |
| A lookup is charged a quarter at the gate | 63, 12 | 0, 0 | 23, 6 |
| **Both** | 11.5, 13.5 | 0, 0 | 6.5, 7.4 |

A collection marks on every idle processor, and all those threads shared two cores. And the target's bursts took 0.43 of the gate's least budget of 0.5 cores, so that any delay left a queue there.
A lookup by datagram is now charged a third. With 4 million ranges and three spare cores, the p99 was then 13 to 22 ms with 4, 5 or 6 processors alike.

### Collections, and a process for the loops

With 2 million ranges, the p99 was 7.3 to 8.6 ms in six periods with GOMAXPROCS at 15, and 6.9 to 8.4 in four with it lowered. The leader's loops were held up for over 1.5 ms for 4 to 25 ms in each second,
and then for 4 to 11. With a million ranges and collections switched off the p99 was 5.7 ms, and in the period two before that, with them on, 5.8. The slowest 1% of requests spend 5.5 to 6.3 ms in their batch, and under 1 ms at the frontend.

So collections are no longer the gap between the target with placement and without. The gap is the core that placement takes: 0.8 to 1.1 cores at the leader, and 0.2 at each follower, which is one or two loops of nine.
A process of its own for the loops would not give those back, so it was not built.

### The eighth loop

With 4 million ranges, one follower ran a whole run with two loops, which cost 1.5 ms of linger. It had lent one at the start. The other threads needed 1.3 to 1.5 cores, a loop was lent at 1.5, and it was taken back only
under 1.2. Now one limit serves both ways: lending needs several short reviews in a row, and taking back a mean over about ten. **Only unit tests have shown that to work.**

### A host that withholds cores

[Real-time threads](runs/linger-from-load/steal.c.txt) took 15% of each of the 32 cores, in pieces of about 3 ms, at the target with 200,000 ranges.

| | p99, ms | lookups' p99, ms | the usual p99 is back after, s |
|---|---|---|---|
| Steady | 32 | 42 | |
| A flood of 3 s | 48 | 83 | 0.06 |
| The same, if [requests send overdue batches](bugs/requests-outrun-reads.md) as before | 295 | 700 | 0.3 |

**One real host withheld 15 to 19 cores, and there the generator never caught up with the whole target.** The members had room, and read about 15,000 messages a second each. We did not find what held the workers.
With 40% and 60% of each core taken, S with lookups had a p99 of 0.3 and 1.3 s, and was back within 2 s once that ended. Its members then read under half of what they could have. The pacer raises its interval until
the wait in the socket is a 24th of it, also where stalls make that wait. Ignoring the wait at a low load would leave a frontend that is really starved unpaced, so that is open.

**The last build was timed only on a real host that withheld 3 to 8 cores.** A flood at the whole target was over at once there, but the steady figures are worse than
[the 49 and 65 ms](runs/peak-with-tickets.md) of the build before on another such host. No pair was run on one host. None of 190 million answers was wrong.

| the last build | cores withheld | median, ms | p99, ms |
|---|---|---|---|
| The whole target, four periods of 10 s | 4.4, 6.0, 6.2, 5.1 | 11, 19, 17, 13 | 98, 245, 117, 108 |
| Its flood of 4 s, in which requests were refused; the usual p99 was back after 0.02 s | 5.8 | 34 | 424 |
| Without placement | 5.3, 4.9 | 8.6, 8.4 | 35, 58 |
| The same in three zones 2 ms apart | 6.4 | 27 | 230 |
| The same with three relays on the members' cores | 4.7 | 20 | 165 |
| A million a second, with a skew of 0.5 and bursts of 6 | 4.0 | 18 | 83 |
| S, and S on 20 server cores | 3.3, 7.6 | 25, 3.6 | 158, 21 |
| 2,500 even gateways | 3.9 | 4.1 | 22 |

So zones, relays, other bursts and the new rule for the eighth loop have no figure from a quiet host. We suspected the rule that a pause means a full frontend. But in S with 20% of each core taken,
the p99 was 80 and 66 ms with it, against 76 and 239 without, and with 30% it was 108 and 114, against 201 and 129.

### Other loads

| | p99, ms |
|---|---|
| The ordinary client, with 200,000 ranges | 8.7, 7.2, 8.3 |
| The same in a flood | 19.6 |
| 2,500 even gateways; and for a load of 0.80 and of 0.94 | 2.43; 2.17, 2.19 |
| 250 gateways at 15,000 a second, from 1, 4 and 12 processes | 0.74, 0.80, 0.70 |

Off peak the generator's own lag is 0.4 to 0.7 ms of that p99, however many processes it has. Nothing here changes that load.

## What failed

**Scaling the capacity by the share of their time that the loops ran.** Loops that spin on shared cores wait for each other even with no work, so that share was far too low. In S it held lingers of 12 to 30 ms where 6 would do.
A capacity that is too high costs only what the pause alone would, and one that is too low has no such bound.

**Pinned loops that never yield, and ignoring seven windows instead of four,** could not be told from the noise. Nor could leaving out the rule that a pause means a full frontend, though on a host that withheld a core
it had 8.7 ms against 13.3 with it.

## Wrong guesses

- **"The controller is the gap."** Half of the gap was a bug that a fixed linger happened to avoid.
- **"The wait in a frontend's socket has gone."** It had moved into the deferrals.
