# Routes, IDs and heartbeats through any member

**Summary.** Only the leader answered requests for routes and IDs, and heartbeats, so a gateway that
was cut off from it had no route for as long as the cut lasted. Now every member and relay passes
such calls on, along whichever path to the leader wins a race of cheap reads, and `client.Router`
hedges a late lookup. With the leader killed, frozen or cut off, a route took at most 40 ms under a
light load.

Before, a frozen leader also cost `client.Router` its whole timeout.

## Finding the way to the leader

Only the last of these was built. The others were rejected on paper, so there are no figures.

| option | why not |
|---|---|
| Send to whoever the roster calls the leader, as relays did. | The roster, the list of frontends, is renewed every 250 ms, and says nothing of a broken link. |
| Use the path that the frontend's timestamp polls take. | Those are datagrams. A TCP connection can be stuck while they flow. |
| Hedge each late call through another member. | A scan of 640,000 ranges is always late, and heartbeats and streams cannot be sent twice. |
| One path for all calls, and a race while any is late. | Chosen: `pdapi/path.go`. |

The race is `IsBootstrapped`, sent to every member after a call has waited 10 ms. It needed no new
message: the leader answers it only after a quorum check, and the answer carries the fence. A later
fence wins at once. Under the same fence a path must win by 20 ms, because a storage node whose
stream is ended reports all its ranges again. Reads and requests for IDs move to the new path. Other
calls fail, since they may have taken effect. A call is passed on at most twice, so it cannot loop.

This does not weaken P5. A follower keeps nothing, and passes on only what the leader answered,
after a quorum check, to a request that left after the caller's arrived.

## Whose rights

A member forwards a call in the caller's name, and a relay only in its own.

A member names the caller in the call's metadata, and the leader holds the call to that caller's
rights and limits. Believing a member risks nothing, since it could as well write the log. Believing
a relay would turn its certificate into every storage node's, so a relay calls as itself, and with
TLS cannot carry IDs or heartbeats. A tunnel, in which the storage node does TLS with the leader
through the relay, would lift that. It was not built: it helps only a node that reaches no member.

## The Router

It used to give an address 250 ms and then twice that, so one frozen leader cost up to 4 s. It now
asks the next address after 15 ms, or after twice its usual wait if that is longer, and gives up on
none. Going by the usual wait stops hedges when the leader itself is overloaded. Its dials had no
timeout, which is the likely reason why it once took 16 s to recover after a cut of 58 s.

It does not learn of relays. That would let a stolen relay certificate give it false routes.

## The storage node

A heartbeat that is 250 ms late makes the node ask all members who leads. If the leader does not
answer within 250 ms of another member, the session goes through that member. The node tries the
leader again every 10 s.

## What was measured

These are from `meridian bench failover` with 5 or 10 gateways on a busy machine, not at peak. Each
sickness ran once, and the leader was killed and frozen three times each.

| fault | longest wait for a route, ms | longest wait for a timestamp, ms |
|---|---|---|
| leader killed | 38 | 31 |
| leader frozen | 40 | 27 |
| leader cut off from the gateways | 22 | 17 |
| leader cut off from gateways and relays | 18 | 7 |
| 1% loss | 24 | 12 |
| 10% loss | 81 | 77 |
| the leader's link to a follower is cut, lossy or flapping | 20 to 41 | 22 to 52 |
| a follower flaps or pauses | 26 to 47 | 29 to 48 |
| leader lossy | 61 | 38 |

Eight further sicknesses of the leader or its zone missed the bound of 150 ms, with 199 to 2,300 ms.
They ran while the machine was starved: the p99 without a fault was 10 to 130 ms, and timestamps
stalled for 132 to 1,549 ms. Routes waited 1.3 to 2.8 times as long. They need a quiet machine.
