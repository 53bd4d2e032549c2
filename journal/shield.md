# Shielding the members from a large fleet

On [real machines](runs/whole-target.md), any long stall made 10,000 gateways fill the members' links, so that the members could not hear each other and the stall went on for minutes.
Each member now says how large its fleet is, and whatever a gateway sends it waits for a turn, of which the whole fleet has a fixed number a second.
In the next run on those machines, the leader's zone was lost and returned with a stall of 0.57 s.

## What a gateway could send a member

The rates are for 10,000 gateways. Those before are calculated from the code.

| what | before | now |
|---|---|---|
| races, hedges, substitutes | a fifth of all requests, in one run | none |
| retries in a stall | 20,000 a second, and far more at first | 5,000 probes a second in all, falling to 1,250 |
| lookups | all, for 3 s after any failure at a relay | one frame in each turn, after two relays have had their time; none in an outage |
| the route feed | two gateways in five polled a follower | once, after the relays have failed for 30 to 60 s |
| tunnels | each Router tried four a second, after 8 s without a leader | none in an outage; and relays open 1,000 a second for each identity |
| handshakes | all at once, if the gateway was stalled | 1,250 a second at each member, but for a gateway's first |
| Check frames | 1,700 a second at each | 700 |
| polls for revocations | 500 a second at each | the same |
| the relays' retries | up to 48,000 a second, each with a detour | 10,000 |

A frame that is half full needs no turn while members serve what relays do not. Holds for garbage collection travel in the Check frames.

## Options

Only the first was built.

- **Quiet sessions, and turns.** The sessions still carry revocations and keys, and their keys tag the lookups. Falling back needs no handshake.
- **No sessions with members.** That saves the last 3,000 packets a second. But a relay could then hide a revocation for 5 minutes, and the loss of all relays would bring 30,000 handshakes.
- **A relay says "no majority".** A thief would say so for ever, so gateways would need probes all the same.
- **The members refuse gateways.** The queue is ahead of the sockets, so a refusal comes too late.

## What each rule gains by itself

Each row takes one rule out, on simulated time. Rates are scaled to the whole fleet.

| rule | measure | without | with |
|---|---|---|---|
| turns for probes | members' messages a second, at the worst of an outage | 273,000 | under 15,000 |
| three won probes, not one | the same, at its end | 80,000 | under 15,000 |
| rarer probes | the same, late in it | 5,000 | under 1,600 |
| a fixed rate after falling back | the same, with no relay | 489,000 | under 60,000 |
| a spare relay in another zone | the stall when a zone freezes, ms | 347 | under 150 |
| turns to connect | attempts a second, by 2,500 gateways | 11,200 | about 1,250 |
| no detours in an outage | one Router's tunnels in 20 s | 22 | 0 |
| paced retries of 48 relays | polls a second | 33,600 | under 11,000 |

## A model on one machine

Three members, 6 relays and 1,000 gateways ran in network namespaces, under TLS. A token bucket ahead of each member passed 6,000 packets a second, and queued 2 s of them:

    tc qdisc add dev VETH root stab overhead 100000 tbf rate 600000000bps burst 5000000 limit 1200000000

The builds counted each gateway as ten, and scaled the relays' budgets down. The members' own traffic was not scaled, so the leader's link was 83% full at best, and often full with no fault.
The old code thus collapsed even before the fault. The seven cores were shared, and the generator often lagged by seconds. The runs did not alternate, and the new ones are of successive builds.

| fault | longest stall before, s | after, s |
|---|---|---|
| A follower's zone is frozen for 20 s. | 17, 23 | 5.5, 3.3, 1.9 |
| The leader's zone is. | 18 | 1.9, 6.6 |
| Two members are down for 10 s. | 54, 33 | 18, 12, 11 |
| All relays are frozen for 20 s. | not run | 10.5 without the fixed rate; 2.7, 8.0 |
| The fleet restarts. | not run | 12, 11 |

In calm, gateways sent each member 130 to 600 packets a second. No answer was wrong. In one more run the frozen relays died, probably with the shell that had started them. Its stall was 2.5 s.

## Wrong guesses

- **That three won probes prove the relays dead.** A member holds the probes of an outage, and answers them together. They now count as one.
- **That a batch's age says when to probe.** A slow relay keeps it low by answering old batches.
- **That the members' pacer would carry a fleet that has fallen back.** It does not pace lookups or feeds, and it keeps the link full.
- **That 100 ms is prompt.** The fleet's own queue at the members made every relay slower than that, and so kept the fleet there.
- **That a lookup should be given up after 0.5 s at a relay.** A slow leader then does the work several times, for nobody.

## What it costs, and what is open

- A gateway of a large fleet that reaches no relay is [slow](../docs/sizing.md#large-fleets), even if it is the only one. One whose zone has no relay goes to another zone's.
- One that has lost its sessions with the members turns to tunnels for revocations after up to 72 s, where it was 8 s. The bound of 5 minutes is unchanged.
- **A fleet that starts at once does not know its size,** so only the members' queues bound its first handshakes. On real machines that stalled requests for 11.8 s, and we have not traced all of it.
- A member that wakes from a freeze gets about eight packets from each gateway, which filled its link for 2 s in the model.
- When all relays woke together, the links were full for 6 s in one run of two. They probably polled for all the old requests in their sockets.
- Stock clients, Routers without a Client, and gateways of 0.1.1 take no turns. Without relays, only handshakes, Check frames, retries and failed lookups are bounded.
