# The work gate, and cheap lookups

With no fault at all, lookups of routes deposed the leader and stopped timestamps. Members and relays now pace all other work by its estimated processor time, and
Routers ask in compact, merged frames. [Package workgate](../internal/workgate/doc.go) has the rule. [storms.md](storms.md) has the earlier steps, and [run-queues.md](run-queues.md) the later ones.

## How we knew

On 32 cores, at "bench: measure gateways, routes and storage nodes at once", the target's ordinary 10,000 lookups a second took timestamps to none within 2 s, for good.
The members held 19,595 descriptors, and spent their time dialling. A Router asked its first seed, which was mostly a follower. That forwarded the lookup over HTTP/1, which can cancel
only by closing the connection. So each hedge that lost its race cost a TLS handshake between two members, which made more lookups late.

## The options

Only the last was built.

| option | objection |
|---|---|
| A limit on the handlers that run at once. | Most of a call's time is in TLS, HTTP/2 and the kernel, outside the handler. A handler mostly waits for the quorum, so the right limit would depend on the round trip. |
| Placement in a process of its own. | The gateway's one connection ends in the member, which would still pay for TLS and the system calls. That is most of the cost. |
| Strict priorities. | One stolen `store` certificate could stop all lookups with heartbeats. |
| An immutable copy of the routes, for lookups without any lock. | It belongs with pages and a feed of routes. Until then a second lock keeps lookups from waiting for the planner and the dashboard. They still wait for one batch of reports. |
| A token bucket of estimated processor time, with fair queueing. | The estimates are constants, and the budget does not grow when the machine is idle. |

## A fixed budget lost

The first version had a fixed budget ("workgate: pace all requests but timestamps, and make lookups cheap"). These are single runs of `meridian-lab bench all` on 32 cores, under TLS,
with three members on 10 of them, 200,000 ranges on 500 nodes, and storms of 2,500 callers for 4 s. The light load is 2,500 even gateways at 500,000 timestamps a second.

| load | budget, cores | steady p99, ms | Routers: routes a second | p99 beside them, ms | gRPC: routes a second | p99 beside them, ms | elections |
|---|---|---|---|---|---|---|---|
| light | no limit | 3.7 | 26,600 | 94 | 3,255 | 69 | 1 |
| light | 5 | 1.5 | 22,300 | 118 | 5,702 | 112 | 4 |
| light | 2.5 | 4.0 | 37,600 | 85 | 7,634 | 60 | 1 |
| the target | 5 | 324 | 11,600 | no timestamps | not reached | not reached | 3 |
| the target | 2.5 | 44 | 10,600 | 133 | 1,029 | 196 | 2 |

We had guessed that half of the cores would be free. But even under the light load the three members' loops took 9.5 of the 10, so the storm never reached the budget, and queued in the
schedulers instead. The budget now follows how late a goroutine runs. And a lookup in a frame is hedged after 100 ms, not 15 ms, since a busy leader often takes longer than that.

Handshakes on a quarter of the processors lost too ("port: tell a caller that the queue of handshakes is full"). After 24 s, 4,707 of 10,000 gateways were still starting, where all processors
had needed 8.6 s and 10.7 s. Those two runs had no routes, so the limit may not be the only cause.

## What each change gains

The budget that follows the load was measured only here. Three members shared one core of a machine whose load average was 100 to 200, beside 400 callers for 3 s and 2,000 timestamps
a second. The builds alternated, and all had the new client and forwarder. The steady p99 was 2 ms to 36 ms, and no answer was wrong.

| the servers have | Routers: routes a second | timestamps' p99, ms | elections | gRPC: routes a second | timestamps' p99, ms | elections |
|---|---|---|---|---|---|---|
| neither | 1,860 | 162 | 3 | 1,477 | 19.6 | 1 |
| neither | 1,445 | 124 | 3 | 5,975 | 15.2 | 0 |
| neither | 508 | 121 | 6 | 1,210 | 62 | 3 |
| only frames | 4,225 | 85.5 | 3 | 1,108 | 51.7 | 1 |
| only frames | 7,118 | 86.5 | 3 | 1,401 | 46.8 | 1 |
| only frames | 4,626 | 128 | 0 | 1,084 | 40.7 | 1 |
| only the gate | 1,319 | 122 | 2 | 1,736 | 72.7 | 1 |
| only the gate | 1,817 | 77.8 | 3 | 1,199 | 79.9 | 2 |
| only the gate | 1,744 | 62 | 1 | 1,505 | 35.6 | 1 |
| both | 7,432 | 16.6 | 1 | 1,224 | 103 | 1 |
| both | 2,470 | 143 | 6 | 2,927 | 11.5 | 0 |
| both | 5,416 | 124 | 4 | 2,990 | 22.5 | 0 |
| both, with dials not paced (today) | 5,275 | 88.1 | 0 | 1,386 | 44 | 1 |
| both, with dials not paced (today) | 5,075 | 126 | 2 | 2,917 | 25.7 | 1 |
| both, with dials not paced (today) | 8,752 | 91.1 | 0 | 1,529 | 43.8 | 1 |

Frames give about three times the routes. **The gate shows no gain in these runs, and no build prevents elections.** Its least budget, a quarter of a core, is nearly all that a member had.

A profile of one bad run had a quarter of the members' time in handshakes with each other, as the forwarders' pools grew. Pacing those dials ("pdapi: grow the pool for forwarded lookups slowly")
is in all rows but the last three. It did no better, and was reverted.

## What is still open

- No target is shown to be met: no election, at most twice the usual p99, 200,000 routes a second, twice PD's by gRPC, or a fleet with routes served 10 s after its start or a freeze.
- The estimates of cost are guesses. The runs above suggest two or three times as much for a busy member, and a quiet profile about 25 µs for a frame.
- Handshakes and polls for revocations do not pass the gate. Lookups that an election has held are all released at once.
- With a zone dead, [each request of a transaction needs a lookup](bugs/former-replica.md). Each gateway has one frame of up to 64 keys under way for those, but the leader is not shown to carry a fleet's.
