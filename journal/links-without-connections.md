# Links without connections

A gateway kept a TLS connection to each frontend. That told it at once when the frontend died, and was its way out when datagrams failed. It also cost a handshake and a goroutine
for each, and a connection that a firewall forgot stalled the gateway for 9.5 s. With [tickets](tickets.md) a link keeps no connection, so it must find all that out by other means.

We chose one ladder of remedies for every cause, the cheapest first, while the old session still serves. A forgotten flow now costs 0.11 s, and blocked UDP 0.23 s.
An idle link has no goroutine, descriptor or running timer. The hard part was not to take an overload for a broken flow.

## The ladder

| time after the request | the link | which cures |
|---|---|---|
| at once, on Gone | opens a session from the shared socket | a restart, a NAT's new port, a frozen gateway |
| at once, on ICMP or a Notice | is down, so the gateway asks elsewhere | a dead process |
| 35 ms | sends a Ping | nothing; it tells a silent flow from a frontend without a leader |
| 95 ms | opens from the shared socket, and from a new one | a forgotten or stale flow, a bad path |
| 215 ms | does that again, and connects | blocked UDP, a frontend that was rolled back to 0.2.0 |

The tries then come every 250 to 500 ms. A session over TCP has the same ladder without the Opens: a Check is its probe, and a second connection follows after 180 ms.

These waits are from scenes in simulated time, with a middlebox before each of three members. They are the same with and without TLS.

| fault | longest wait, ms | for a gateway without datagrams |
|---|---|---|
| Connections are forgotten | 1 | 208 |
| All flows are forgotten | 108 | 208 |
| The same, and the first new flow is dead too | 228 | not run |
| A NAT gives new ports | 2 | 1 |
| UDP is blocked | 228 | 1 |
| A member dies behind a balancer, which is all that the gateway knows | 14 to 160 | 42 to 61 |
| The gateway was cut off for a minute; from when it is not | 67 to 112 | not run |
| A start while UDP is silently blocked | 767 | not run |

On real processes, the runs were of `bench failover --gateways 600 --rate 60000 --relays 0 --tls`, on 12 cores of a crowded machine. Its frontends paced, and a paced gateway doubts its path only after 120 ms.
The first three rows are of the last change here, and the others are of the one before. No answer was wrong.

| `--kinds` | longest wait in each run, ms |
|---|---|
| `gateway-flows-forgotten` | 317, 313, 327 |
| `gateway-ports-rebound`; we suspect the lab, which changes the two directions one after the other | 259, 250, 198 |
| `udp-blocked`; a large fleet spreads its connections | 865, 1,156, 1,246 |
| `datagram-flows-forgotten`, between the servers too | 630, 666 |
| `flows-forgotten`, TCP and UDP, between the servers too; routes waited for 243 and 1,509 ms | 557, 604 |
| `one-bad-path`, of four | 72, 38 |

So the target of 0.3 s holds for a gateway that is not paced, and was just missed for one that is, until [a later fix](fleet-start.md#wrong-guesses).

In one run without TLS, 30,000 real gateways ran on that machine, with 120 KB and one descriptor each. They need more than Linux's usual 28,232 ephemeral ports. Their generator then lagged by 5 s when a member restarted, and they were back after 4.7 s.

## Choices

**A new port for one link, and not for the socket.** Disconnecting a UDP socket gives it another port and keeps its descriptor, so an event loop need not know. But a session belongs to its address, so that would
end the sessions with all the other frontends too, for as long as one dead machine stays silent. With one bad path in four and five links, only a quarter of all ports would suit them all.
So a link in trouble gets a socket and a goroutine of its own, and gives them up if the shared socket is answered too. Servers do disconnect, since their sessions answer any address, but only after a new socket has proved better.

**ICMP is matched by the session's ID.** The error quotes our datagram, and the socket hands that on like any other. Someone who cannot see the session therefore cannot end it, and the reader needs no second path.
Linux sends at most 1,000 such errors a second, except on loopback. So most gateways of a large fleet leave a dead process by hedges, as they do a dead machine. That was not measured on real machines.

**A step on a timer, and not a goroutine.** A member that is down would otherwise cost each gateway a goroutine. The step never waits, so admission and names are handled beside it.

**Small lookups stay datagrams, even many keys.** Up to 32 go as errands in a row. More, a key of over 256 bytes, or the feed bring a connection, which closes 10 s after its last call.

## What failed

**An overload passed for broken flows, and the remedies kept it going.** With 10,000 gateways and seven servers on 12 cores, the restart of one member made some probes late. Their links opened sockets and then connections,
which made more probes late. After 70 s the cluster had not recovered, and a server held 8,810 descriptors. Our guess had been that spreading connections over 8 s was enough. It was not, because a stalled gateway connected within 1 s,
in case its UDP was blocked. The commit "fastlane: do not take an overload for broken flows" made five changes, which we timed only together:

- All of a gateway's waits stretch to four times the latest lateness that any link or its own timer has seen.
- A link's first Opens wait four times longer, since the fleet's size is not known yet. That raised a start without UDP from 0.2 s to 0.77 s.
- A stalled gateway hurries to connect only after a second in which no probe was answered.
- After a bounce there is no new socket, and a connection is tried only at that moment, so that a frontend which returns meets Opens.
- The gateway's own address is looked up once, and not with a socket for each session.

| TLS, 10,000 gateways, four relays; single runs on a crowded machine | before | after |
|---|---|---|
| A member restarts: gateways are back after | 2.4 s | 1.0 to 1.3 s |
| The longest wait meanwhile | 12.6 s, and it went on | 83 to 245 ms |
| That member's descriptors | not read | 340 to 540 |

**The wait for a probe came from the opening's round trip.** Amid a start of 600 gateways that was up to 180 ms, and a forgotten flow then cost up to 550 ms. It now follows the path's least round trip.

**A replaced connection was ended at the new one's Welcome.** The gateway then moved to a standby that was forgotten too, and waited 415 ms. The old one now serves until the new one has been admitted.

**The retry after a replacement went to the next standby,** whose flow was forgotten too, so a gateway mended all three links before it was served. That took 0.5 to 0.6 s on real processes, and the scenes, which do not pace, had missed it.
Our first guess was the longer waits above, and taking those out gained nothing. A log of each late batch showed the cause. Doubting a paced path at 120 ms, and not at the next doubled retry, gained about 0.1 s by itself, and the right standby 0.15 s more.
With the right standby alone, the waits were 358, 451 and 265 ms. The earlier retry is not free: in one run each, a simulated crowd that settled within 8 s without it did not with it. A probe on a timer of its own would add no Ask, and was not tried.

**Probes pass where large datagrams do not.** A lookup was then repeated as a datagram for ever. Our first fix connected at the third retry, and still left waits of 22 s, because each retry waits for the budget of hedges.
The second retry now connects, and the longest wait in that independent script was 158 ms. A session that gets no roster for 30 s gives way to a connection for 4 minutes.

## What it costs

- On a path that loses 30% of datagrams each way but no TCP, a timestamp took up to 1.1 s, where a copy over the connection had kept it to 0.3 s. Some probes are answered, so the link does not connect.
- An idle standby that is killed is found out by its next use or CheckIn, or from another frontend's roster. If it restarts before then, its first use costs one more round trip.
- In the same benchmark, a killed leader cost 18 to 37 ms, against 23 to 45 for 0.2.0. But **a killed follower cost 78 to 89 ms, against 14 to 43,** in four faults each. Much else differs between those builds,
  and the machine was too crowded to find the cause. A log showed links going down within 2 ms of an Ask. It also showed hedges that went to the dead standby, after which the next retry took 30 ms.
  Repeating a hedge at once when it bounces was not tried.
- Without TLS, a new gateway starts against servers of 0.2.0 as slowly as without UDP, since they ignore its Opens.
- A relay that answers probes late on purpose can make its gateways wait 2 s before they mend a flow. Their hedges are not delayed.
- The client has grown. The turns to connect and the gate of a session have gone, but everything that a connection did is still needed for 0.2.0, and for blocked UDP.
