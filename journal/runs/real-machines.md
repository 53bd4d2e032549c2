# The main job on real machines

A gain on loopback counts only once separate machines show it, so the tables of issues 13 to 15 were
measured again on 67 virtual machines, alternately with a3ea655. Without relays, the p99 is now 0.3
to 0.8 times a3ea655's, and no sick machine stops timestamps or routes any more. Several bounds are
still missed, mostly because a change of leader takes 90 to 200 ms on machines as busy as these.

## The conditions

The build is 7fe2381, with default settings and no TLS. Three members had 4 cores each, ten relays 2
each, and 2,500 gateways were spread over 50 machines of 2 cores. They asked for 1.5 million
timestamps a second. Each build ran its own `meridian bench timestamps`, and `meridian bench merge`
checked the answers of all machines together. **No run had an error or a wrong answer.**

The network is tunnelled through the machines' own processors, and its least round trip was 2 ms.
With relays, the median machine was 97% busy. So with no fault at all, the p99 was 32 to 40 ms and
the longest wait 69 to 88 ms. Trust the ratios, and not the absolute figures.

## With no fault

Each run lasted 8 s, on a fresh group. A cell is the p99 in ms.

| | a3ea655, run 1 | run 2 | run 3 | now, run 1 | run 2 | run 3 | target | verdict |
|---|---|---|---|---|---|---|---|---|
| our client, no relay | 103 | 63 | 55 | 35 | 42 | 43 | 0.6 times a3ea655's | 0.34, 0.67 and 0.78: **missed in two runs** |
| our client, ten relays | 37 | 39 | 40 | 35 | 39 | 37 | none | |
| stock client, no relay | 129 | 178 | 201 | 78 | 62 | 65 | 0.6 times a3ea655's | 0.61, 0.35 and 0.32: **just missed in one run** |
| stock client that knows only the members, ten relays | 195 | 213 | 212 | 66 | 67 | 65 | 1.5 times our client's | 1.9, 1.7 and 1.8: **missed** |
| 10,000 gateways, no relay | 350 | 356 | | 134 | 138 | | 0.6 times a3ea655's | 0.38 and 0.39: met |
| uneven traffic (Zipf's law), no relay | 52 | | | 40 | | | none | |
| the same, in bursts of three times the rate | | | | 41 | | | none | |
| every connection reset at once, no relay | 119 | | | 185 | | | none | **worse** |
| three zones 10 ms apart, ten relays | 67 | | | 59 | 59 | | 58: 1.25 times 10 ms plus 37 | **just missed** |

- The collapse of 10,000 gateways that start at once, with a p99 of over 1 s, is gone. In both of
  those runs the leader handed over once, 2 to 3 s in, to a member that the frontends reached
  sooner.
- After the reset, the longest wait was 634 ms, against 547 ms. A gateway spreads its new
  connections over 500 ms, which is most of that wait. We did not find out why the p99 is higher.
- With relays, the median wait is 17 ms, against 14 ms. We did not look into that.
- A stock client has one request in flight, so it waits for about two round trips, where ours waits
  for little more than one. That is our explanation of the ratio, and it was not tested.
- With relays, a frozen leader stalled stock clients for 212 ms, once, with no error. Their longest
  wait with no fault was 137 to 157 ms, so the bound of 100 ms **cannot be met on these machines**.
- One more run of a3ea655 across zones is void, because it began before the previous group had been
  stopped.

## Sick machines

Each run had ten relays and three real storage nodes with 6,000 ranges. It played every fault once
for 5 s, and leadership was handed back to the same member in between. One `client.Router` looked a
route up every 20 ms.

**The longest wait for a timestamp, in ms.** The bound is 150 ms.

| fault | a3ea655, run 1 | run 2 | run 3 | now, run 1 | run 2 | run 3 | runs that met the bound |
|---|---|---|---|---|---|---|---|
| leader cut off from relays and gateways | 5,392 | 5,412 | 5,433 | 88 | 86 | 105 | 3 |
| relays cut off from the members | 5,325 | 5,457 | 5,444 | 123 | 140 | 192 | **2** |
| leader cut off from the gateways | 65 | 101 | 84 | 70 | 76 | 74 | 3 |
| leader's link gains 20 ms | 104 | 133 | 122 | 112 | 121 | 130 | 3 |
| leader pauses for 90 ms in every 400 | 167 | 158 | 168 | 139 | 129 | 137 | 3 |
| one relay gains 8 ms | 118 | 103 | 102 | 70 | 137 | 86 | 3 |
| leader's link capped at 5 Mbit/s | 57 | 95 | 114 | 204 | 137 | 202 | **1** |
| 1% of all packets lost | 371 | 246 | 422 | 117 | 96 | 159 | **2** |
| UDP blocked | 4,234 | 4,208 | 4,208 | 256 | 632 | 614 | **0** |

**The longest wait for a route, in ms.** The bound is 150 ms.

| fault | a3ea655, run 1 | run 2 | run 3 | now, run 1 | run 2 | run 3 | runs that met the bound |
|---|---|---|---|---|---|---|---|
| leader cut off from relays and gateways | 5,247 | 5,260 | 5,251 | 70 | 20 | 51 | 3 |
| relays cut off from the members | 12 | 9 | 10 | 22 | 31 | 29 | 3 |
| leader cut off from the gateways | 5,268 | 5,258 | 5,426 | 44 | 59 | 47 | 3 |
| leader's link gains 20 ms | 68 | 66 | 66 | 68 | 91 | 109 | 3 |
| leader pauses for 90 ms in every 400 | 89 | 89 | 99 | 165 | 157 | 147 | **1** |
| one relay gains 8 ms | 9 | 10 | 19 | 20 | 22 | 21 | 3 |
| leader's link capped at 5 Mbit/s | 24 | 37 | 27 | 219 | 166 | 262 | **0** |
| 1% of all packets lost | 239 | 231 | 8 | 37 | 38 | 52 | 3 |
| UDP blocked | 570 | 585 | 584 | 29 | 32 | 24 | 3 |

**The p99 while the fault goes on, in ms.** It is that of the median 100 ms, from 1.3 s after the
fault was ordered. The bound is 1.25 times the same figure just before the fault, or 1.5 times for
loss.

| fault | a3ea655, run 1 | run 2 | run 3 | now, run 1 | run 2 | run 3 | runs that met the bound |
|---|---|---|---|---|---|---|---|
| leader cut off from relays and gateways | no answer | no answer | no answer | 32 | 32 | 34 | 3 |
| relays cut off from the members | no answer | no answer | no answer | 40 | 43 | 52 | **1** |
| leader cut off from the gateways | 37 | 38 | 40 | 36 | 35 | 38 | 3 |
| leader's link gains 20 ms | 84 | 81 | 84 | 35 | 35 | 34 | 3 |
| leader pauses for 90 ms in every 400 | 43 | 43 | 44 | 36 | 35 | 35 | 3 |
| one relay gains 8 ms | 54 | 52 | 53 | 34 | 36 | 37 | 3 |
| leader's link capped at 5 Mbit/s | 34 | 34 | 45 | 34 | 33 | 35 | 3 |
| 1% of all packets lost | 65 | 69 | 68 | 43 | 42 | 46 | 3 |
| UDP blocked | 43 | 43 | 61 | 58 | 54 | 50 | **0** |

- **Blocked UDP.** A gateway tries TCP at its third retry, and each retry waits for a round trip of
  about 17 ms or more. The gaps then double. TCP also costs these machines more, which the p99
  shows.
- **Relays cut off.** The members then carry the whole load. A cluster that never had relays has a
  p99 of 35 to 43 ms, and all three runs are within 1.25 times the highest of those.
- **The cap did not hurt a3ea655 here, so this row is a regression.** This version's leader fell
  behind and was replaced, which costs a stall. It polls more often, so it probably needs more of
  the link. We did not measure the traffic.

## A leader that is lost

In the same runs, the leader was cut off from everyone twice. The second time, it then lost its
power. The target is half of a3ea655's stall, and it is **missed** in three pairs of five.

| longest wait for a timestamp, ms | a3ea655, run 1 | run 2 | run 3 | now, run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|
| cut off | 299 | 324 | 188 | 151 | 103 | 152 |
| cut off, and then without power | 195 | 212 | void | 161 | 92 | 182 |

In the void run, leadership had moved away from the victim 5 s earlier. Routes waited for 760 ms on
a3ea655, and for 21 to 240 ms now. In the two faults whose logs we read, the election took 42 to
45 ms, which is about four loaded round trips. The rest is the time to detect the loss, and two
rounds of the gateways' backlog.

## Members 30 ms apart

A separate group had a round trip of 30 ms between each pair of members, and six relays and ten
gateway machines beside the leader. **In 30 minutes at the peak load there was no election,** and
none of 2.7 billion answers was wrong or missing. Each machine checked only its own answers. The
gateway machines were overloaded, and their own lag was 30 to 54 ms at the p99, so the waits of that
run say little.
