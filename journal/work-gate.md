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
