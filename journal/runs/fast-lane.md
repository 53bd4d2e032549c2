# The first fast lane on real machines

These runs support [the fast lane](../fast-lane.md). They are older than pacing and hedges, and
[real-machines.md](real-machines.md) has later ones.

The floor is a bare counter over TCP, with no consensus. It cannot merge the waits of its machines,
so a cell has the median of the gateway machines' p99s in ms, and in brackets the worst of them.
Several figures in a cell are separate runs.

## On real machines

Three members had 8 cores each. Ten relays and twenty gateway machines had 4 each. Processors differ
between VMs by up to a factor of two. The code was that of 0be6028, but with two loops in a relay.

| layout | the floor's p99, ms | Meridian's p99, ms |
|---|---|---|
| no relays | | 23.9 (25.7) |
| two relays | | 17.9 (19.8) |
| ten relays, three runs | 16.2 (209), 14.9 (15.8), 13.4 (14.7) | 18.8 (20.2), 10.9 (12.2), 10.3 (11.5) |
| a relay on each gateway machine, three runs | 5.2 (7.0), 5.5 (7.1), 5.7 (22.9) | 6.5 (10.6), 6.6 (8.1), 6.4 (16.0) |

A relay on 4 cores was then given one loop, and the last layout gave 4.9 (7.9) ms in one run.

At 0be6028, with ten relays at the peak load, the longest stall was 144 and 144 ms when the leader
was cut off, and 150 and 166 ms when it lost power. No answer was wrong.

## On real machines, again

These ran at f369e76, on three members of 8 cores, and ten relay machines and twenty gateway
machines of 4 cores. There were 2,500 gateways at 1.5 million timestamps a second, without TLS. Each
run took 20 s, and alternated with the floor. The network is tunnelled, and the tunnels use the
machines' cores. All VMs called themselves "AMD EPYC", but their speeds can differ by a factor of
two. The last column is the true p99 of all requests, from `bench merge`.

| layout | the floor's p99, ms | Meridian's p99, ms | ratio of the medians | p99 of all requests, ms |
|---|---|---|---|---|
| no relays, one run | | 76.0 (90.1) | | 76.8 |
| two relays, one run | | 21.8 (23.2) | | 21.9 |
| ten relays | 12.3 (14.7), 13.7 (16.8), 12.8 (14.2) | 11.6 (16.1), 11.7 (12.9), 11.1 (13.7) | 0.94, 0.86, 0.87 | 12.6, 11.8, 11.5 |
| a relay on each gateway machine | 5.8 (7.1), 5.7 (7.2), 5.1 (7.3) | 5.9 (10.1), 5.7 (6.7), 5.5 (9.2) | 1.01, 1.00, 1.08 | 6.8, 5.8, 6.7 |

The floor ran with one loop in each relay and one on each gateway machine, which was the best of
four settings. The four gave 13.0 to 17.5 ms with ten relays, and 5.6 to 7.6 ms with a relay on each
machine.

With ten relays at the peak load, the longest stall was 150, 145 and 148 ms when the leader lost
power, and 176, 196 and 186 ms when it was cut off. The target was 500 ms. The p99 was normal again
within the next 200 ms. Between the faults, leadership was handed back to the first member five
times, with longest waits of 35, 26, 53, 28 and 113 ms. With no fault at all, the longest wait of a
run with ten relays was 68 to 99 ms.

Of 397 million answers, none was wrong or missing. Order was checked by passing timestamps between
the machines, and uniqueness was checked over all twenty.

**With no relays, we got worse.** At 0be6028 the p99 had been 23.9 ms, on other VMs. So 735dca0 and
f369e76 ran alternately on these VMs, both as servers and as gateways, each time as a new group, for
15 s:

| build, with no relays | p99 of all requests in three runs, ms | typical p99 in the first 3 s, ms | in the last 3 s, ms |
|---|---|---|---|
| 735dca0 | 43.0, 37.9, 40.4 | 34, 36, 37 | 40, 31, 29 |
| f369e76 | 59.4, 64.3, 40.4 | 26, 27, 21 | 54, 58, 49 |

Part of the rise is probably due to the VMs, since the older code also did worse here. Part is ours:
about 1.5 times, in two pairs of three. In every run the newer code starts better and then climbs,
and we have not found why. The median was 13 to 16 ms for both, and no answer was wrong.

One guess is that a frontend whose link is collapsing answers fewer messages. Gateways balanced by
the rate of messages, so they would take it for the less busy one, and move to it.
