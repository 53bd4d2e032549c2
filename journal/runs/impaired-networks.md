# Commit a3ea655 on impaired networks

These runs support [impaired networks](../impaired-networks.md), which says how the faults are made.
They had 2,500 gateways at 1.5 million timestamps a second. Three members and four relays shared 10
of 32 quiet cores.

## What a3ea655 does

Each fault lasted 4 s. A cell is the worse of two faults; a row marked * is a single fault, from
when the lab joined its namespaces with a bridge. The p99 runs from 1 s after the fault began, and
was 8.4 to 11.1 ms before it, except before the loss of a zone. No answer was wrong, and the load
spread out again after every fault.

| fault | longest wait, ms | longest wait for a route, ms | p99, ms | elections |
|---|---|---|---|---|
| `leader-cut-from-clients` | 4,476 | 4,179 | 4,293 | 0 |
| `relays-cut-from-members` | 4,376 | 20 | 4,293 | 0 |
| `leader-cut-from-gateways` | 30 | 4,225 | 9.2 | 0 |
| `leader-slow` | 100 | 66 | 88 | 0 |
| `leader-pausing` | 115 | 100 | 98 | 0 |
| `relay-slow` | 69 | 44 | 48 | 0 |
| `leader-capped` | 54 | 41 | 38 | 0 |
| `loss-1-percent` | 250 | 232 | 33 | 0 |
| `udp-blocked` | 4,294 | 719 | 3,391 | 0 |
| `three-zones` | 73 | 34 | 62 | 0 |
| `duplicated-reordered` | 101 | 34 | 48 | 0 |
| `zone-lost` * | 264 | 778 | 46 | 1 |
| `loss-10-percent` * | 1,254 | 1,472 | 276 | 3 |
| `members-noisy` * | 58 | 44 | 29 | 0 |

Every row of issue 14's table shows again here. The cap is far milder here than the issue's 580 ms,
perhaps because four relays poll the leader instead of ten, and our cap buffers at most 100 ms.

## The stall of 108 s

Issue 14 tells of one stall of 108 s, with five members under duplicated and reordered packets, on
an overloaded machine. We could not reproduce it. These runs had five members, two relays and 10,000
timestamps a second, on 32 cores at load averages of 130 to 450. Both builds ran at the same time.

| fault | held for | longest wait on a3ea655 | longest wait with issues 11 and 12 mended |
|---|---|---|---|
| 10% of packets doubled, 10% held for 10 ms | 6 × 30 s | 256 ms | 193 ms |
| 50% doubled, all shuffled over 40 ms, and each member in turn frozen for 0.5 s (106 terms) | 4 × 60 s | 809 ms | 892 ms |

No answer was wrong. Our one guess was TCP: nine retransmissions that start 0.21 s apart and double
add up to 107 s, so a connection that lost everything for a minute might stay silent until then. We
cut every link for 58 s to see. Timestamps came back 0.7 s later in both builds, because members and
gateways redial a silent connection, so the guess was wrong. The test did show that `client.Router`
needed 16 s more. We do not know what caused the one stall, and have only ruled out these causes.
