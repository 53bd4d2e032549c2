# Every figure that was asked for

The last change to code is 735dca0. Rows marked **final** were measured on that code; **the others were not**, and name their
commit. Unless a row says otherwise: 2,500 gateways, 1.5M timestamps a second, default settings, servers on 10 cores of a quiet
32-core EPYC VM. That VM is slower than the one on which the targets were set: the TCP floor saturates it, with a p99 of 6.1 ms
in each of the three final runs. Times are in ms. Stalls are worst / median. No run had a violation.

| timestamps | required (aim) | measured | | on |
|---|---|---|---|---|
| p99, our client | twice the floor's (1 ms) | 7.5, 7.2, 7.5: 1.2 times | met here; **missed on a faster machine**, below | final |
| p99, skewed | the same | 2.9, 2.6, 1.3 | met | final |
| p99.9 | 4 times p99 (5 ms) | 10.3, 9.7, 10.7; skewed 4.9, 5.9, 3.9 | met | final |
| p99, stock client | 15 times the floor's (6) | 32, 30, 24; the baseline 89, 69, 52 | aim met | final |
| p99 with TLS | 1.5 times that without | 5.3, 7.4, 6.2 | met | final |
| CPU for a million | report; PD 5.1 s | 5.7 to 5.8 s; the baseline 5.5 to 6.1 | no gain | final |
| leader killed, 20 times | 150 (50) | 55 / 41 | met | final |
| leader frozen, 20 times | 300 (150) | 154 / 142 | met | final |
| planned handover, 20 times | 25, no error | 32 / 23, no error | **missed** | final |
| leader cut off, 20 times | 300 | 177 / 152 | met | bc21ccd |
| leader's disk hangs, 10 times | 1,000 | 393 / 156 | met, on half the faults | bc21ccd |
| follower killed; frozen | 100 | 60 / 42; 73 / 55 | met | bc21ccd |
| relay killed; frozen | 100 | 72 / 22; 38 / 21 | met | bc21ccd |
| p99 normal again | 1 s | 0.24 s at most after losing a leader; 2.3 s for a follower killed; 1.02 s for a relay frozen | **missed** for those two | final; bc21ccd |
| stock client, leader killed; frozen | under 1 s | 0.5 s at light load, 0.7 to 1.2 s at peak; 3 to 4 s. Through a relay, 0.13 s | **missed** without a relay | 45cee71 and before |
| needless elections, 50 ms hiccups | none in 30 min | none in 6 min | **not run for 30 min** | a7337e1 |
| needless elections, 30 ms apart | none | none in 2 min, on 23 VMs | met, briefly | final |
| a hundredth of the load | about a round trip a hop, no spinning | p50 0.3, p99 0.6 to 0.8 (floor 0.07, 0.33); three idle members use 0.32 core | met; idle cost is high | 54a18a7 |
| 10,000 gateways, 6M/s | report | p99 47 to 51 (floor 29), of which 16 is the generator's lag | | 54a18a7 |
| real machines: p99 | 1.5 times the floor's | 0.7 to 1.25 times, and falling with relays: 24, 18, 11, 6.5 | met | before 0be6028 |
| real machines: power loss; cut off | 500 | 166; 144 | met | 0be6028 |
| time after 100 failovers | within 5 s | 3.0 s | met | 3eba114 |

| with 640,000 ranges | required | measured | | on |
|---|---|---|---|---|
| absorbing all reports | 3 s, 600 MB | 2.2 to 2.5 s, 481 MiB; as TiKV sends them, 2.3, 2.4 and 3.6 s, 539 MiB | met, but for one run | 54a18a7 |
| growth to 2 million | linear | 10 to 12 s and 1,060 MB, on a machine where 640,000 took 2.8 to 4.5 s | met | earlier |
| the peak's p99 | twice the floor's | 8.9, 5.4, 5.3 (floor 6.0, 5.5, 5.7) | met | 54a18a7 |
| leader killed; frozen, 5 times | 150; 300 | 119 / 104; 154 / 141 | met, on few faults | a7337e1; bc21ccd |
| planned handover, 5 times | 25 | 221 / 90 | **missed** | a7337e1 |
| p99 normal again | 1 s | 2.2 to 2.4 s | **missed** | a7337e1 |
| p99 during a flood | at most doubled | 1.8 to 3.3 times before pacing, 1.5 to 1.8 after, from a higher start | **unproven** | 54a18a7; a7337e1 |
| an idle node of 6,000 replicas | 200 MB, 5% of a core | 58 to 78 MB, 0.6 to 3.2% | met | earlier |
| new range leaders | within seconds | 0.6 s when killed, 3.4 s when frozen | met | earlier |

| placement | required | measured | | on |
|---|---|---|---|---|
| `dead-node`, 20 seeds | 1.25 times the bound | 1.12 to 1.15 | met | a7337e1 |
| `dead-rack` | the same | 1.08 | met | a7337e1 |
| `failover-flood` | no stale command | none | met | a7337e1 |
| `add-nodes` | 1.15 times the least bytes | 1.02 | met | a7337e1 |
| `hot-spot` | 1.2 times the mean | 1.12 to 1.15 | met | a7337e1 |
| a node; a rack, at default budgets | 5 min; an hour | about 160 s; 51 min, simulated. A node took 202 s at full size | met | ea7bc98; 8097b39 |
| planning while idle | 2% of a core | 0.05% | met | earlier |
| 1,000 nodes, 2 million ranges | the scenarios run | all five, on two seeds | met | earlier |
| the bank's p99 during repair, at 100 a second | 1.5 times | node 1.12, rack 2.07; without budgets 33 and 121 | **missed** for a rack | a7337e1 |
| repair at full size, against its bound | record | node 1.4 times; rack 2.8 times, at 20 times the budgets | slower than simulated | 8097b39 |

## Why the misses

- **A handover** takes about 6 ms in the members' logs. At peak on this VM the longest wait of a second with no fault is already
  15 to 30 ms, and the old leader's exit closes 2,500 connections on the same cores.
- **With 640,000 ranges**, each new leader has them all report again, and that shares the ten cores with the doors for over 2 s.
- **A killed follower** leaves two doors to carry the load of the peak until it is back.
- **The stock client** waits for its own timers, which no server can shorten.
- **A rack's repair** hurts the bank as each copy ends, probably because it is written in the node's one loop ([budgets](budgets.md)).

## On a faster machine, the p99 misses

The final code again, on a quiet 32-core Xeon VM, which is like the one on which the targets were set. There the floor has room to
spare and we do not, so **the main figure is missed**.

| | measured | |
|---|---|---|
| TCP floor's p99 | 1.5, 1.0, 0.84 | |
| p99, even | 4.3, 5.3, 2.8: 2.9 to 5.3 times the floor's, at a p50 of 0.3 to 0.7 | **missed** |
| p99, skewed | 1.3, 1.3, 1.3 | met |
| p99.9 | even 10.4, 8.2, 6.7; skewed 20, 6.4, 4.3 | met; skewed **missed** in two runs of three |
| p99, stock client, one run | 15: 18 times the floor just before it, 10 times the slowest | borderline |
| planned handover, 20 times | 20 / 11, no error | met |
| leader killed; frozen, 5 times | 39 / 37; 139 / 130 | aims met |

The cause has not been shown. The servers use 8.2 of their 10 cores, and each request waits on two threads in turn, so a loop that
loses its core for a few milliseconds is the first suspect. Four, five or six loops, on their own threads or not, all gave 2.9 to 4.9
in three runs each. Untried: pinning loops to cores, and letting the leader's answers go straight to the gateways.

Sources: [measurements](measurements.md), [fast lane](fast-lane.md), [full size](full-size.md), [the view](the-view.md),
[sleeping ranges](sleeping-ranges.md), [budgets](budgets.md). [docs/promises.md](../docs/promises.md) has the checks of correctness.
