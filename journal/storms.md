# Handshakes and hedges that fed themselves

With no fault at all, a fleet could keep the members busy with its own retries.

- **Handshakes.** A gateway gave up after 1 to 4 s, and redialled within 0.5 s. The member queued handshakes for 10 s, in one line
  that each joined again after every read, and did not notice who had left. So a long queue served mostly callers that were gone.
  Members waited in the same line, with a limit of 1 s.
- **Hedges.** A late lookup was repeated every 15 to 25 ms, up to nine copies, and all of them end at the same leader.

All figures are from five cores of a machine whose load average was 140 to 240, and the runs alternated. They show a collapse or its
absence, and no capacity.

## Handshakes

The port (`internal/port/permits.go`) gives begun handshakes their turns first, skips callers that have hung up, and refuses a new one
from a full queue before any cryptography. A member names itself in its hello, and gets a queue of its own. The gateway
(`client/fastlane/redial.go`) waits 11 s, but reports the link as down after 1 s, as before. Its pause grows to 4 s while handshakes
come to nothing.

2,500 gateways started at once under TLS, against three members that shared one core. Each row ran twice.

| Changed | All connected after, s | Connections for each gateway and member | Elections |
|---|---|---|---|
| Nothing | 1,303 in 25; 24.6 | 5.7, 4.7 | 0, 2 |
| Only the port | 15.6, 13.9 | 3.5, 3.1 | 1, 1 |
| Only the gateway | 10.6, 8.0 | 1.01, 1.01 | 0, 1 |
| Both | 10.0, 10.5 | 1.02, 1.04 | 0, 1 |

The gateway's patience is the larger gain, and here the port adds nothing to it. The port's part is for callers that are not patient,
such as gateways of 0.1.1. Elections still occur. The members' queue, the bound and the backoff were not measured by themselves: only
tests on simulated time show them.

These options were rejected by reasoning, and not measured:

- **Knowing members by address.** A member that has just started has seen none, and a gateway may share a member's host.
- **Members always first.** The hello proves nothing, so a liar could take every turn. The two queues alternate instead.
- **One bound for all hosts.** One host could fill the queue. Half of it is kept for hosts that have no place.
- **A pause that grows after every failure.** A member that returns from a crash or a freeze would be found seconds later.

The cost is that a gateway whose link is cut in mid-handshake may wait 11 s for its next attempt, where it waited 4 s. A caller that a
full queue refuses sees only a TLS alert. The reason is in the member's log.

## Hedges

A Router starts with three hedges, and earns one for every 20 lookups (`client/hedgebudget.go`). Without tokens a hedge waits three
times as long as the last answer took, from 100 ms up, and doubling. A strict 5% would fail a burst of lookups at a silent frontend,
or a fault just after an election. So an answer within 25 ms, which shows that the leader has no backlog, restores the first three,
and lets the lookups that it has overtaken hedge for free. This replaces a bucket that limited only the early hedges.

Cold Routers with connections of their own made one lookup at a time for 8 s, without TLS. The members shared three cores.

| Routes a second | Before | With the budget | Never hedging |
|---|---|---|---|
| 2,500 Routers | 264, 597, 338, 698 | 1,168, 5,741, 6,873, 8,141 | 12,049, 11,795 |
| 500 Routers | 667 | 8,285 | |
| 500 on simulated time: the useful share of the leader's work | 11% | 85% | |

So hedges still cost a third or more of a cold fleet's first seconds, probably through the first three, each of which opens a
connection. The four runs of 2,500 had one election before, and one with the budget. Timestamps were not timed beside them.

The longest stall of routes beside a sick leader, before and after, in ms, was: cut from the gateways 138 and 193, slow 160 and 166,
lossy 473 and 181, pausing 127 and 65, flapping 233 and 70. Each ran once, side by side, so the differences are within the noise. Where
no answer ever comes within 25 ms, the tokens are always spent, and getting round a silent frontend takes three round trips, not two.
