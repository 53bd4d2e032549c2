# Retries during a failover

**Summary.** Between sites, frontends and gateways each added up to a round trip or more to a failover, by asking again too late or in the wrong place.
A frontend now repeats a late poll sooner and keeps polling, and a gateway hedges to every member and does not wait twice for a silent frontend.
With sites 20 ms apart, the longest wait through a frozen leader fell from between 102 and 121 ms to between 79 and 84 ms.

## A frontend's polls

A late poll was repeated after four round trips (R), and then every four. Now the first repeat comes after 9R/8 + 4 ms, and later ones as often as first attempts may leave, so
an outage adds no messages. On one machine nothing changes. These are the worst of nine seeds of groupsim's `BenchmarkStall`, in simulated ms, with a frozen leader.

| takeover | R, ms | before | earlier first repeat | keep polling | both |
|---|---|---|---|---|---|
| by the lease | 2 | 18.7 | 18.1 | 18.1 | 18.1 |
| | 20 | 80 | 70 | 80 | 70 |
| | 60 | 181 | 180 | 181 | 180 |
| | 10, 70, 60 | 156 | 156 | 156 | 156 |
| by Raft's election | 2 | 38 | 42 | 37 | 37 |
| | 20 | 204 | 210 | 194 | 193 |
| | 60 | 608 | 621 | 551 | 563 |
| | 10, 70, 60 | 826 | 716 | 703 | 703 |

A model had promised 47 ms at R = 60 ms for polling on. With the lease it gains nothing, since the winner answers the polls that it has kept. It pays where Raft's election is needed.
With real processes, six relays and R = 60 ms, six faults took 197 to 273 ms before and 182 to 277 ms after, which shows no gain.

A relay under TLS also sent only one poll, of 49 claims, on hearing of a new leader, and the rest a round trip later. It now sends all. That was not timed.

## A gateway's hedges

We expected the gain from hedging to every survivor, and the first runs showed none. A trace showed that the longest wait was not the first request's. Once its hedge had been
answered, the gateway sent its next batch to the frozen frontend alone, and waited for a second hedge. So while a frontend has been silent through several retries, the hedge now leaves with the batch.
Moving at that first answer was tried, in effect, by mistake: an election then moved 45% of the simulated gateways.

On a steady path the hedge's delay also sank to the round trip, and then rose by half. It now stays at a quarter above.

The longest wait in the simulated fleet of `client/gateway`, with a frozen follower and zones 60 ms apart, for three seeds:

| rules | ms |
|---|---|
| all | 204, 204, 204 |
| without the hedge that leaves at once | 240, 232, 241 |
| without the steadier delay | 216, 215, 213 |
| without hedges to every member, which differ only when one takes over | 204, 204, 204 |

## A member that wakes

An answer that took over 200 ms no longer brings a gateway back. We also stopped gateways from reporting such a delay to the pacer, and took that back: in
`TestACrowdThatStartsAtOnceDoesNotDrownInItsOwnRetries` the long delays are real. With the rules that were kept, that crowd's p99 in its fourth second is 1.2 to 1.4 rounds
over nine seeds, where it was 1.5 to 3.9.

That rule alone left gateways at another site for seconds, since the frontend had lost its trial while it was frozen. A second fault then cost them one more round trip.
So an old answer now starts a new trial.

## Real processes

`bench failover --tls --kinds leader-frozen --gateways 12 --rate 3000`, with the lease, on three cores of a busy VM. Each row is one run of five to seven faults.

| sites apart, ms | rules of this entry | least stall, ms | longest stall, ms |
|---|---|---|---|
| 2 | all | 24 | 27 |
| 20 | none | 102 | 121 |
| 20 | all | 79 | 84 |
| 60 | none | 302 | 362 |
| 60 | only hedges to every member | 316 | 378 |
| 60 | only the hedge that leaves at once | 305 | 376 |
| 60 | all but the new trial | 282 | 332 |
| 60 | all | 216 | 246 |
| 10, 70, 60 | all | 168 | 246 |

The first four rows at 60 ms ran two at a time, and all had the steadier delay and no return on an old answer. Two at a time, all but the new trial gave 113 to 133 ms at 20 ms.
**Hedging to every member showed no gain by itself.** In the last row, the frozen leader was probably not always the one with the near neighbour.

At the peak, before any of this and before the lease, a thaw stalled gateways for 17 to 65 ms. The longest of those waits had round trips of 1 to 4 ms, and were
paced at 15 to 31 ms, so the pacer was the main cause.
