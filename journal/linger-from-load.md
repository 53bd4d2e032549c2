# The linger follows from the load

**Summary.** With a linger fixed by hand the p99 at the target was 5.2 ms, and with [the controller](lingering.md) 9 to 18. Its traces showed that it let a quarter of the time overflow by design, and that each overflow
met two bugs. The linger now follows from the loops' measured load, and those bugs are fixed. Without placement the p99 fell from between 7.6 and 12.6 ms to between 5.3 and 5.6.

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

## What failed

**Scaling the capacity by the share of their time that the loops ran.** Loops that spin on shared cores wait for each other even with no work, so that share was far too low. In S it held lingers of 12 to 30 ms where 6 would do.
A capacity that is too high costs only what the pause alone would, and one that is too low has no such bound.

## Wrong guesses

- **"The controller is the gap."** Half of the gap was a bug that a fixed linger happened to avoid.
- **"The wait in a frontend's socket has gone."** It had moved into the deferrals.
