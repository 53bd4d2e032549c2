# The fast lane: datagrams, loops, and how eagerly to ask

**Problem.** At peak nearly every timestamp is its own message, and the kernel's cost for a message is the whole budget.
In the profile of a door at peak, 68 of the 71 points that it used were inside system calls.

All figures are p99 in ms at 2,500 gateways and 1.5M/s, with the servers on 10 cores, unless they say otherwise. Three
places were used, and they disagree, which was the most useful thing that we learned:

- **EPYC**: a quiet 32-core VM so slow that the TCP floor itself saturates (p99 6 to 7, at 0.9M messages a second).
- **Xeon**: a 32-core VM on which the floor has p99 2.0 when alone. Here it was shared, and the floor gave 3.3 to 3.5.
- **33 VMs** with a tunnelled network and a 1 ms round trip.

The rival designs are in 5bde27a, chosen by `TRIAL_*` variables; ba81198 has the first defaults.

## One request in flight, or several

We guessed two: a request then never waits a whole round trip behind another. That is right on an idle network and wrong
everywhere that matters, because a gateway that waits is a gateway that batches.

| gateway's questions in flight | EPYC, three runs | 33 VMs, ten relays |
|---|---|---|
| two | 93, 87, 66 | 27 |
| **one** | 21, 18, 22 | 16 |

A long link still earns more, one for each 10 ms of its *least* round trip. An estimate that rose with the queues was
the first form, and fed them. For a door's polls, one, two and four could not be told apart (15, 16 and 14 on the VMs, the
last from an earlier run); it is two, so that one lost datagram stops nothing.

## Retries made the overload that they were meant to survive

The first run on 33 VMs had a p99 of 12 ms for one second, and then 23 to 106 for good. With a relay on each gateway
machine it was 180, against the floor's 5. Gateways retried at their spare doors, which were the followers; the followers'
links filled; every relay needs them as witnesses; so every gateway retried.

| change | EPYC | VMs: no relays | ten relays | a relay on each machine |
|---|---|---|---|---|
| retry after 4 ms | 18 to 22 | | | |
| after 12 ms | 11 to 16 | 206 | 45 | 180 |
| patience doubles with each retry and fades; members are no spares once there are four relays | | 24 | 16 | 6.4 |

(The middle row's VM figures are from 3 of the 20 gateway machines.) The price is that a frozen door costs its gateways 12 to
32 ms more than it need. A closed connection still moves them at once.

## TCP or datagrams

Over TCP each connection has a goroutine at both ends; datagrams go through the loops. On the VMs: 23 over TCP, and 14 to 15
with datagrams in the runs that did not collapse. On the EPYC, with two in flight, TCP was no worse (41 to 69, against 34 to
133), because both were collapsing. Datagrams won, and **TCP stayed**: a session needs a connection anyway, for its keys
and for news of a death, and a port that is open only for TCP then costs speed rather than service.

## Goroutines or event loops

| a loop waits | EPYC at 0.5M/s, two runs | Xeon, p50 / p99 |
|---|---|---|
| parked in Go's poller, like any goroutine | 27, 23 | 1.66 / 7.9 |
| in `ppoll`, giving its processor back | 10, 24 | 1.23 / 8.0 |
| in `ppoll`, keeping its processor for 500 µs | 16, 16 | 0.38 / 5.5 |
| **the same, on its own thread with a short slice** | 12, 13 | 0.70 / 5.7 |

The noise is nearly as large as the differences. The poller was last everywhere, and the chosen row was never bad. Four
loops for each follower on 10 cores did as well as five, and leave the leader a core to answer polls on.

## The generator was part of the answer

A quarter of the server's time went on waking sleeping gateways, which over loopback the sender pays for. The floor's load
never sleeps, so ours now polls too when it has cores of its own: p50 fell from 2.0 to 0.4 ms on the Xeon. It also enters
requests between answers, and one raw system call for each datagram in the client took its own lag from 4 ms to 1.3; with
both, and pinning, it is 0.1. None of this changes a door, and on separate machines none of it applies.

## On real machines

Three members of 8 cores, ten relays and twenty gateway machines of 4. Each figure is the median, and the worst, of the
gateway machines' p99s. Processors differ between VMs by up to a factor of two. The code was 0be6028's, but with two loops to a relay.

| layout | floor | Meridian |
|---|---|---|
| no relays | | 23.9 (25.7) |
| two relays | | 17.9 (19.8) |
| ten relays, three runs | 16.2 (209), 14.9 (15.8), 13.4 (14.7) | 18.8 (20.2), 10.9 (12.2), 10.3 (11.5) |
| a relay on each gateway machine, three runs | 5.2 (7.0), 5.5 (7.1), 5.7 (22.9) | 6.5 (10.6), 6.6 (8.1), 6.4 (16.0) |

With one loop, as a 4-core relay now has, the last layout gave 4.9 (7.9) in one run. At 0be6028, with ten relays at peak, the
worst gateway stalled 144 and 144 ms when the leader was cut off, and 150 and 166 ms when it lost power. No answer was wrong.

## On real machines, again

At f369e76: three members of 8 cores, ten relay machines and twenty gateway machines of 4; 2,500 gateways, 1.5M/s, no TLS, 20 s a
run, alternating with the floor. The network is tunnelled, and the tunnels use the machines' cores. All VMs said "AMD EPYC", but
their speeds can differ by a factor of two. The floor cannot merge its machines' waits, so the two are compared by the median (and
the worst) of the twenty machines' p99s, in ms. The last column is the true p99 of all requests, from `bench merge`.

| layout | floor | Meridian | ratio of medians | merged |
|---|---|---|---|---|
| no relays, one run | | 76.0 (90.1) | | 76.8 |
| two relays, one run | | 21.8 (23.2) | | 21.9 |
| ten relays | 12.3 (14.7), 13.7 (16.8), 12.8 (14.2) | 11.6 (16.1), 11.7 (12.9), 11.1 (13.7) | 0.94, 0.86, 0.87 | 12.6, 11.8, 11.5 |
| a relay on each gateway machine | 5.8 (7.1), 5.7 (7.2), 5.1 (7.3) | 5.9 (10.1), 5.7 (6.7), 5.5 (9.2) | 1.01, 1.00, 1.08 | 6.8, 5.8, 6.7 |

The floor ran with one loop to a relay and one to a gateway machine, the best of four settings tried (13.0 to 17.5 with ten relays,
5.6 to 7.6 with one on each machine).

With ten relays at peak, the worst gateway stalled 150, 145 and 148 ms when the leader lost power, and 176, 196 and 186 ms when it
was cut off; 500 is allowed. The p99 was normal again in the next 200 ms. Five handovers back to the first member, between the
faults, had longest waits of 35, 26, 53, 28 and 113 ms; with no fault at all, the longest wait of a run with ten relays was 68 to 99.
Of 397 million answers none was wrong or missing, with timestamps passed between machines and uniqueness checked over all twenty.

**With no relays we got worse.** At 0be6028 it was 23.9, on other VMs. So 735dca0 and f369e76 were run alternately on these, servers
and gateways both, each time as a new group, for 15 s:

| no relays | merged p99, three runs | typical p99 in the first 3 s | in the last 3 s |
|---|---|---|---|
| 735dca0 | 43.0, 37.9, 40.4 | 34, 36, 37 | 40, 31, 29 |
| f369e76 | 59.4, 64.3, 40.4 | 26, 27, 21 | 54, 58, 49 |

Part of the rise is probably the VMs, since the older code also did worse here, and part is ours: about 1.5 times in two pairs of three.
The newer code starts better and then climbs, in every run. We have not found why. The p50 was 13 to 16 for both, and no answer was wrong.
A guess: a door whose link is collapsing answers fewer messages, and so looks the less busy to gateways that balance by them.

## Left alone

Connected sockets would save the client a route lookup, about 4% of its time, but need three ports for each gateway.
The loops were changed again later: see [busy loops](busy-loops.md).
