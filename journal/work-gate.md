# The work gate, and cheap lookups

With no fault at all, lookups of routes deposed the leader and stopped timestamps. Members and relays now pace all other work by its estimated processor time, and
Routers ask in compact, merged frames. [Package workgate](../internal/workgate/doc.go) has the rule. [storms.md](storms.md) has the earlier steps.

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
