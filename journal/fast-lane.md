# The fast lane: datagrams, event loops, and how eagerly to ask

**Summary.** At the peak load nearly every timestamp is a message of its own, so the kernel's cost
for a message decides the wait. Our client therefore has its own protocol, the fast lane, which uses
UDP datagrams, keeps one batch in flight for each gateway, backs off its retries, and is served by
event loops on threads of their own. With ten relays on real machines, the p99 wait was [0.86 to
0.94 times](runs/fast-lane.md) that of a bare counter over TCP.

> **Partly replaced.** Retries are now [hedges on a budget](choosing-a-frontend.md), and the number
> of batches in flight follows [the frontend's pacing](pacing.md). The loops were changed again in
> [busy loops](busy-loops.md). [The protocol](../docs/fast-lane.md) has today's rules.

In the profile of a frontend at the peak, 68 of the 71 percentage points that it used were inside
system calls.

All figures are the p99 wait at 2,500 gateways and 1.5 million timestamps a second, with the servers
on 10 cores, unless they say otherwise. The *floor* is a bare counter with no consensus. We measured
in three places, and the most useful thing that we learned is that they disagree:

- **EPYC** is a quiet 32-core VM, which is so slow that the TCP floor itself saturates. The floor's
  p99 there is 6 to 7 ms, at 0.9 million messages a second.
- **Xeon** is a 32-core VM on which the floor has a p99 of 2.0 ms when it runs alone. For these runs
  the VM was shared, and the floor gave 3.3 to 3.5 ms.
- **33 VMs** had a tunnelled network with a round trip of 1 ms.

The rival designs are in commit 5bde27a, where `TRIAL_*` environment variables choose among them.
Commit ba81198 has the first defaults.

## One batch in flight, or several

We guessed that two would be best, because a request then never waits a whole round trip behind
another. That is right on an idle network, and wrong everywhere that matters. A gateway that has to
wait puts more requests in its next batch, and so sends fewer messages.

| batches in flight for each gateway | p99 on the EPYC in three runs, ms | p99 on 33 VMs with ten relays, ms |
|---|---|---|
| two | 93, 87, 66 | 27 |
| **one** | 21, 18, 22 | 16 |

A gateway on a long link is still allowed more: one for each 10 ms of its *minimum* round trip. The
first version used an estimate that rose with the queues, and so it added to them.

For a frontend's polls of the members, we could not tell one, two and four in flight apart. They
gave 15, 16 and 14 ms on the VMs, the last from an earlier run. We chose two, so that one lost
datagram stops nothing.

## Retries made the overload that they were meant to survive

The first run on 33 VMs had a p99 of 12 ms for one second, and then 23 to 106 ms for good. With a
relay on each gateway machine it was 180 ms, against the floor's 5 ms. This was a retry storm.
Gateways retried at their spare frontends, which were the followers, so the followers' links filled.
Every relay needs the followers for its quorum check, so every relay became slow, and then every
gateway retried.

| when a gateway retries | p99 on the EPYC, ms | VMs, no relay, ms | VMs, ten relays, ms | VMs, a relay on each machine, ms |
|---|---|---|---|---|
| after 4 ms | 18 to 22 | | | |
| after 12 ms | 11 to 16 | 206 | 45 | 180 |
| The timeout doubles with each retry and then decays, and members are not spares once there are four relays. | | 24 | 16 | 6.4 |

The middle row's figures for the VMs are from 3 of the 20 gateway machines. The price of backing off
is that a frozen frontend costs its gateways 12 to 32 ms more than it has to. A closed connection
still moves them at once.

## TCP or datagrams

Over TCP, each connection has a goroutine at both ends, whereas datagrams go through a few event
loops. On the VMs, the p99 was 23 ms over TCP, and 14 to 15 ms with datagrams in the runs that did
not collapse. On the EPYC with two batches in flight, both were collapsing, and TCP was no worse: 41
to 69 ms, against 34 to 133 ms.

Datagrams won, and **TCP stayed as well**. A session needs a connection anyway, for its keys and to
learn at once that the other side has died. And where a port is open only for TCP, gateways are then
slower, but are still served.

## Goroutines or event loops

| how a loop waits for packets | p99 on the EPYC at 0.5 million a second, in two runs, ms | median on the Xeon, ms | p99 on the Xeon, ms |
|---|---|---|---|
| parked in Go's network poller, like any goroutine | 27, 23 | 1.66 | 7.9 |
| in `ppoll`, giving its Go processor back | 10, 24 | 1.23 | 8.0 |
| in `ppoll`, keeping its Go processor for 500 µs | 16, 16 | 0.38 | 5.5 |
| **the same, on its own thread with a short time slice** | 12, 13 | 0.70 | 5.7 |

The noise is nearly as large as the differences. Go's poller came last everywhere, and the chosen
design was never bad. On 10 cores, four loops for each follower did as well as five, and they leave
the leader a core on which to answer polls.

## The load generator was part of the result

A quarter of the server's time went on waking gateways that slept, because over loopback the sender
pays for the receiver's wake-up. The floor's load generator never sleeps, so ours now busy-polls too
when it has cores of its own. The median wait on the Xeon fell from 2.0 to 0.4 ms.

Two more changes reduced the generator's own lag, which is how late it submits a request that is
due. It now submits requests between answers, and the client makes one raw system call for each
datagram, which took that lag from 4 ms to 1.3 ms. With both changes, and with workers pinned to
cores, it is 0.1 ms. None of this changes a frontend, and none of it applies on separate machines.

## Left alone

Connected UDP sockets would save the client a routing lookup in the kernel, about 4% of its time.
But each gateway would need three ports.
