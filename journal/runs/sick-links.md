# The first runs with detours and moves of leadership

These runs support [sick links](../sick-links.md). [The later
runs](issues-12-to-16.md#issue-14-sick-machines) are of the final code.

The command was `meridian bench failover --relays 3 --faults 3 --hold 4s --gateways 100 --rate
20000`, on machines of 8 cores. Each cell is from one run of three faults. The p99 starts 1 s into
the fault, and was 0.7 to 1.9 ms without one. The new figures include the gateway's hedges and the
fast failure detector, and the flow control that was later removed. Every late check was still sent
again, a new detour was not yet judged after its first checks, and in this first table one frontend
could cause a move. No answer was wrong.

| fault | a3ea655: p99, ms | now: p99, ms | a3ea655: stall, ms | now: stall, ms | now: elections and handovers |
|---|---|---|---|---|---|
| `leader-slow` | 81 | 0.7 | 85 | 31 | 3 |
| `leader-cut-from-clients` | 905 | 0.8 | 4,166 | 10 | 3 |
| `leader-lossy` | 3.8 | 1.3 | 18 | 9 | 3 |
| `leader-starved` | 18 | 1.0 | 37 | 61 | 3 |
| `leader-capped` | 13 | 1.1 | 26 | 190 | 3 |
| `leader-pausing` | | 0.9 | | 27 | 3 |
| `leader-flapping` | | 1.0 | | 26 | 3 |
| `leader-udp-blocked` | | 6.7 | | 20 | 0 |
| `relay-leader-cut` | 1.6 | 0.9 | 28 | 5 | 0 |
| `relay-leader-slow` | 49 | 0.7 | 82 | 6 | 0 |
| `relay-leader-lossy` | | 0.9 | | 5 | 0 |
| `relay-leader-flapping` | | 1.3 | | 92 | 0 |
| `leader-follower-cut` | 0.8 | 1.9 | 24 | 61 | 0 |
| `loss-1-percent` | 28 | 2.6 | 65 | 19 | 0 |
| `three-zones` | 61 | 13.4 | 69 | 46 | 0 |
| `members-noisy` | 28 | 29 | 52 | 157 | 7 |

For three zones, the target for the p99 is 1.25 times the round trip between zones plus the p99 in
one zone: 1.25 × (10 + 1.6) = 14.5 ms.

At peak, with 2,500 gateways and four relays on 32 cores, one fault in each run:

| fault | run | p99 before the fault, ms | p99 during it, ms | stall, ms |
|---|---|---|---|---|
| `leader-slow` | 1 | 12.7 | 13.4 | 61 |
| | 2 | 10.9 | 10.1 | 84 |
| | 3 | 11.2 | 9.9 | 56 |
| `leader-cut-from-clients` | 1 | 63.2 | 28.8 | 102 |
| | 2 | 18.9 | 12.4 | 39 |
| | 3 | 10.0 | 11.3 | 28 |
| `relay-leader-cut` | 1 | 13.6 | 63.7 | 183 |
| | 2 | 11.9 | 13.4 | 66 |
| | 3 | 12.0 | 10.9 | 54 |

In the first run the machine's cores waited 127 s for their host, against 4 to 10 s in the others.
