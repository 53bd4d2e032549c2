# Where the time goes at the whole target

**Summary.** At the whole target, release 0.2.0 has a p99 of 29 ms while it has no spell, where this hardware needs about 2.4. The members' cores are full, so the slowest requests wait
in their gateway's batch and in a frontend's socket, and hardly at all for the quorum check. Three half minutes in four also held a spell of 270 to 420 ms.

## Conditions

The product is 34cd99f6, under [the event-driven generator](load-generator.md), on a quiet machine of 32 cores (an EPYC VM) with TLS. Three members share 10 cores. 10,000 gateways ask for
2 million timestamps and 10,000 routes a second, in bursts, and 500 storage nodes report 4 million ranges. No answer was wrong. The gateways' stages are from one run, and everything
inside the members is from another, whose build had [a probe](runs/probe/probe.patch). The host withheld 0.02 to 0.17 cores.

## The time, and the limit

| p99, ms | what it is |
|---|---|
| 2.4 | **The limit,** if the members spent only what the kernel does: 8.9 µs a message, or 1.12 million messages a second |
| 4.5 | The same at what the loops cost today: 12 µs a message, or 830,000 a second, with no other work on those cores |
| 8.1 to 11.8 | Measured without storage nodes and lookups |
| **28.9** | **Measured,** in the half minute with no spell. The median was 5.8 ms. |
| 93 to 145 | Measured in the three half minutes with one |

The costs are the profile's shares below, of 10 cores, at 540,000 messages a second. If a batch leaves a time T after its first request, a gateway with the rate r sends r/(1+rT) messages a
second, and no rule sends fewer for that longest wait. The limit is the least T at which the fleet's messages in a burst fit, plus 0.4 ms for a round trip that meets no queue.

## The stages of a request

These are 938,000 traced requests from the half minute with no spell, in ms.

| stage | median | 90% | 99% | last | mean | mean of the slowest 1% |
|---|---|---|---|---|---|---|
| The generator has yet to make the request | 0.01 | 0.10 | 0.37 | 9.6 | 0.04 | 0.07 |
| **In the gateway's batch,** with attempts that got no answer | 2.99 | 10.3 | 19.3 | 69 | 4.30 | **19.5** |
| The generator has yet to send the batch | 0.00 | 0.07 | 0.32 | 10.5 | 0.03 | 0.03 |
| **To the frontend and back,** with the wait in its socket | 0.62 | 5.21 | 11.5 | 46 | 1.90 | **9.9** |
| Held by the frontend | 0.28 | 1.80 | 9.21 | 62 | 0.82 | 7.1 |
| Unread at the gateway | 0.03 | 0.34 | 2.11 | 17.5 | 0.15 | 0.23 |
| **The whole wait** | 5.76 | 15.5 | 28.8 | 93 | 7.24 | 36.8 |

The probe splits the two middle stages. These are 120 s of the other run, less the seconds around spells. It also counts the answers that came second, so the tables do not add up.

| stage inside a frontend | median | 90% | 99% | last | mean |
|---|---|---|---|---|---|
| To the frontend: in its socket, at least | 0.13 | 4.66 | 11.7 | 42 | 1.52 |
| Held for the poll, or for having come too early | 0.05 | 1.00 | 15.9 | 317 | 0.81 |
| The quorum check | 0.19 | 0.89 | 3.55 | 69 | 0.41 |
| Back: until the loop has sent its answers, at most | 0.46 | 2.30 | 10.4 | 69 | 1.07 |

## The phases of a start

| seconds until | half | 90% | 99% | the last |
|---|---|---|---|---|
| Storage nodes have a receipt for their last first report | 68.2 | 68.7 | 68.7 | 68.7 |
| Gateways have a session, starting about 300 at a time | 3.9 | 6.5 | 7.3 | 7.4 |
| Gateways have a session and a route, all starting at once | 5.3 | 9.5 | 11.2 | 11.5 |

No phase has a tail, so none is held up by a slow node or gateway. The nodes all end together, since they wait for the one leader, which takes 59,000 ranges a second. The gateways finish at an
even pace, while the members use 8.9 of their 10 cores. We did not count limits for these phases.

## What the machines did

| share of the members' 10 cores, from 8 s of profile | % |
|---|---|
| Sending datagrams, with their delivery, which the sender pays for on one machine | 39.5 |
| Receiving datagrams | 8.5 |
| TCP | 3.7 |
| Computing: the loops, of which the cipher is 2.5 | 17.1 |
| Computing: placement and gRPC | 7.5 |
| Computing: connections and lookups | 6.5 |
| Computing: Go's scheduler and its epoll | 5.2 |
| Computing: the collector | 1.7 |
| Other | 3.2 |
| Disk, to which each member writes 25 kB a second | 0.0 |
| Waiting for datagrams: spinning | 4.3 |
| Waiting for datagrams: idle | 2.6 |

**What the members wait for is a core.** On average 9.7 of their threads ran, and another 14.5 were ready to: 7.5 at the busiest member, and 3.5 at each of the others.

| share of the gateways' 19 cores | % |
|---|---|
| Sending and receiving datagrams, in the kernel | 21 |
| Computing, for requests and datagrams | 33 |
| Connections and lookups | 9 |
| Disk | 0 |
| Waiting for answers, timers and requests | 37 |

## Why the slowest were slowest

| share of the requests, % | all | the slowest 1%, with no spell | the slowest 1%, in three half minutes with a spell |
|---|---|---|---|
| Fell due in a burst | 43 | 65 | 44, 45, 45 |
| Were retried | 4 to 7 | 52 | 95, 66, 80 |
| Were answered by one and the same member | 36 to 42 | 39 | 96, 90, 60 |
| Fell due in one and the same second | 3 | 41 | 97, 88, 87 |
| Were at gateways that make over 200 a second | 77 | 73 | 77, 76, 77 |

With no spell, they met a burst, a long interval and a queue, and half were sent again. No gateway, worker or member stands out. So the members need less to do: fewer messages, and no other
work on the loops' cores.

## Spells

| load | length of the run | spells over 100 ms | that began at a collection | collections, and how long they marked |
|---|---|---|---|---|
| The whole target | 120 s | 4 | 2 | 11, for 255 to 655 ms |
| The whole target, on a noisy host | 40 s | 2 | 2, within 0.6 s | 4, for 365 to 599 ms |
| 4,000 gateways and no ranges, on 4 server cores | 90 s | 3 | 3, within 0.6 s | 10, for 105 to 327 ms |

Those counts leave out the first two seconds, and one stop of the generator. The last two runs timed collections less exactly. At the target, the busiest member collects every 19 s. The p99 of
a tenth of a second was typically 40 ms during a collection, and 21 ms otherwise. Most collections start no spell, and two spells had none.

A spell lasts 0.6 to 2.4 s, and so outlives its collection. Datagrams then lie in the members' sockets for 80 to 250 ms, often at all three, and gateways send 0.5 to 1.7 extra messages for
each batch, against under 0.1 usually. We infer that retries keep the sockets full. The old generator shows spells too, with a longest wait of 499 ms on 4 server cores.

## The flood

| 6 million timestamps a second | p99, ms | own lag, ms | messages a second | the same before the flood |
|---|---|---|---|---|
| The whole target, for 10 s | 1,548 | 1,458 | 389,000 | 540,000 |
| With 200,000 ranges, for 5 s | 119 | 91 | 452,000 | 540,000 |
| Without storage nodes and lookups, for 5 s | 33 | 9.5 | 754,000 | 846,000 |

**The collapse comes with the lookups,** which triple too. They saturate the gateways' cores, and the busiest gateway's worker had the whole slowest 1%. At the whole target the way to the
frontend and back still took 299 ms at the p99, so the members suffer as well. The usual p99 was back within 0.1 s in these runs, although at the whole target a spell had raised the p99 that
counts as usual. The first two rows say more about the client than about the members.

## Measuring again

```sh
meridian-lab bench all --duration 30s --breakdown --events steady,steady,steady,flood,fleet-start
meridian-lab bench all --gateways 4000 --rate 8e5 --ranges 0 --server-cores 4 --duration 90s --breakdown
```

Those give the stages, the start, the gateways' time, the slowest 1% and the worst seconds. The rest needs root, `perf`, and the probe, which must be adapted when the loop changes:

```sh
git apply journal/runs/probe/probe.patch && go build -o bin/ ./cmd/meridian-lab
python3 journal/runs/probe/probe.py bin/meridian-lab 10 120 8 --duration 140s --breakdown
```

To measure 34cd99f6 under the same generator, cherry-pick "client: let an event loop watch the socket and keep the timer" onto it, and the four commits after that whose subjects begin with "bench:".
