# Every figure that was asked for

**All were measured on f369e76**, the last change to how anything behaves. Unless a row says otherwise: 2,500 gateways, 1.5M timestamps a second,
default settings, servers on 10 cores of a 32-core VM and the load on the rest. Times are in ms. Runs are listed in order, the bad ones too.
Stalls are worst (the victim's return included) / median. No run had a violation, and our client had no error.

Two VMs were used. The **Xeon** is like the one on which the targets were set, but its host is shared and its speed varies. The **EPYC** is quiet, and so
slow that the TCP floor fills its ten cores. The generator ran as root, and so [had priority on its own cores](replaced-tests.md).
`F` is `meridian bench failover`, and `Q` is `F --kinds none`. The floor was run just before, as in [measurements](measurements.md).

| figure | required (aim) | measured | | how |
|---|---|---|---|---|
| **Xeon** | | | | |
| p99, our client | twice the floor's (1) | 0.26, 0.35, 0.36, 0.28; floor 1.05, 0.32, 3.2, 3.0 | aim met | `bench timestamps --duration 6s` |
| the same, connecting as the group forms | | 0.34, 2.1, **5.6**, 4.1, **4.6**; floor 2.9, 3.1, 2.3, 2.1, 2.2. Eight later runs of either kind, with no floor: 0.24 to 0.39 | **missed in two of five** ([why?](busy-loops.md#the-result)) | `Q` |
| p99, skewed | the same | 0.29, 0.22, 0.37; floor 2.1, 2.0, 2.1 | aim met | `Q --skew 1` |
| p99.9 | 4 times p99 (5) | even **1.2**, 1.0, **3.9**, 0.67; skewed 0.58, **0.91**, 0.60 | aim met; **over 4 times in three of seven** | the first and third rows |
| p99 with TLS | 1.5 times that without | 0.36, 0.42, 0.46; one run's p99.9 was 17 | about 1.3 times | `Q --tls` |
| p99, stock client | 15 times the floor's (6) | 23, 19, 21: 7.3, 6.4, 8.8 times. It would miss against this floor's best minutes | met | `Q --client pd` |
| p99 with 640,000 ranges | twice the floor's | 0.91, 0.92, 1.03; floor 2.9, 0.82, 2.5 | met | `Q --ranges 640000` |
| leader killed, 20 times | 150 (50) | 39 / 16; normal after 720 at most | aim met | `F` |
| leader frozen, 20 times | 300 (150) | 136 / 131; normal after 614 | aim met | `F` |
| planned handover, 20 times | 25, no error (5) | 18 / 10; normal after 854, but once after **1,171** | met | `F` |
| **EPYC. The peak** | | | | |
| TCP floor's p99 | | 7.0, 6.4, 7.5 (in the baseline's runs 7.4, 7.5, 7.7); p50 3.1 to 3.6 | | floor; steal 26, 4, 14 s in runs of 53 s |
| p99, our client | twice the floor's (aim 1 ms) | 6.6, 5.4, 7.5: 0.8 to 1.0 times; p50 2.7, 2.4, 2.9 | met; aim missed | `Q` |
| p99, skewed | the same | 3.0, 0.74, 1.25 | met | `Q --skew 1` |
| p99.9 | 4 times p99 (aim 5 ms) | even 9.4, 7.7, 19.6; skewed 7.4, 1.3, 3.6: at most 2.9 times | met; aim missed | as above |
| p99, stock client | 15 times the floor's (aim 6) | 41, 29, 34: 5.9, 4.5, 4.6 times | aim met | `Q --client pd` |
| p99, stock client, baseline 3eba114 | | 72, 74, 86, alternating with the row above | | its members under `taskset`, `bench timestamps --client pd --duration 6s` |
| p99 with TLS | 1.5 times that without | 8.8, 6.3, 8.0: 1.34, 1.17, 1.07 times | met | `Q --tls` |
| what witnesses cost | report | p99 on the lease alone 6.5, 10.6, 6.0, against 6.6, 5.4, 7.5; CPU 6.0 to 6.2 s: nothing that shows | | `Q --lease-only` |
| CPU for a million | report; PD 5.1 s | 6.1, 6.3, 6.1 s; stock client 5.9 to 6.2; floor 6.7 | no gain on PD | `Q` |
| p99 with the dashboard open, 640,000 ranges, 1,000 nodes | not slowed | closed 6.2, 5.3, 5.7; open 5.0, 4.8, 6.0 (p99.9 9.9, 7.1, 8.3 and 7.5, 8.3, 15.7); its slowest request 0.34 to 0.50 s | met | `bench reports --stores 1000 --stay`, `bench timestamps --duration 6s`, and curl of the leader's /api/scene, overview and history each second; no browser |
| **EPYC. Stalls, 20 faults of each kind (`F --kinds KIND`)** | | | | |
| leader killed | 150 (50) | 44 / 31; 20 terms; normal after 438 | aim met | `leader-killed` |
| leader frozen | 300 (150) | 148 / 134; 20 terms; normal after 451 | aim met | `leader-frozen` |
| leader cut off | 300 (150) | 232 / 142 (next worst 180, 152); 20 terms; normal after 608 | met | `leader-cut-off` |
| leader's disk hangs | 1,000 (none) | 400 / 142 (nine of 380 to 400); 20 terms; normal 3.8 s after the disk hung, which is not felt at once | met | `leader-disk-hung` |
| planned handover | 25, no error (5) | 25 / 19 (next worst 21); no error; 20 terms; normal after 287 | **at the limit**: read to the whole ms, so 24.5 to 25.5 | `leader-stopped` |
| follower killed | 100 (20) | 94 / 39; no term; normal after 507. The worst within a fault's own window was 63; the 94 fell outside those | met | `follower-killed` |
| follower frozen | 100 (20) | 48 / 38; no term; normal after 97 | met | `follower-frozen` |
| relay killed | 100 (20) | 80 (on its return; 45 at its death) / 28; no term; normal after 119 | met | `relay-killed --relays 2` |
| relay frozen | 100 (20) | 55 / 29; no term; normal after 302 | met | `relay-frozen --relays 2` |
| p99 normal again | 1 s | 0.61 s at most, but for the hung disk, whose clock starts before any stall | met; not shown for the hung disk | the rows above |
| on the lease alone: killed; frozen, 3 times | report | 258, 252, 251; 376, 369, 366 | would miss 150 and 300 | `--lease-only --faults 3` |
| stock client, leader killed, 3 times | under 1 s | **1,189**, 733, 680; 45,013 errors | **missed** once | `--client pd --faults 3` |
| stock client, leader frozen, 3 times | under 1 s | **5,689, 4,798, 4,391**; 13.5M errors; the generator's own lag reached 1.3 s at p99 | **missed** | the same |
| stock client, leader stopped, 3 times | under 1 s | 327, 226, 163; 37 errors | met | the same |
| stock client through relays: killed; frozen; stopped, 3 times | under 1 s | 107 / 83; 230 / 176; 106 / 97; no error | met | `--client pd --relays 2 --faults 3` |
| **EPYC. With 640,000 ranges** | | | | |
| the peak's p99 | twice the floor's | 5.8, 5.3, 5.8 (floor 7.0, 7.4, 6.4); p99.9 9.8, 7.3, 7.9 | met | `Q --ranges 640000` |
| leader killed, 20 times | 150 | 110 / 79; 20 terms | met | `F --ranges 640000` |
| leader frozen, 20 times | 300 | 151 / 140; 20 terms | met | the same |
| planned handover, 20 times | 25, no error | **55 / 39**; no error; 20 terms | **missed** | the same |
| p99 normal again | 1 s | at worst: killed **2.9 s**, handover **2.7 s** (each over 1 s at least six times); frozen 0.23 s | **missed** | the same |
| absorbing all reports, packed | 3 s, 600 MB | 2.38, 2.38, 2.43 s; 507, 504, 502 MB | met | `bench reports`, fresh members on 8 cores; the leader's peak resident size |
| the same, as TiKV sends them | the same | 2.61, 2.57, 2.59 s; 560, 561, 554 MB | met | `bench reports --plain` |
| growth to 2 million | linear | **two runs of four failed: the leader lost its office during the flood, with no fault**. The other two: 12.2, 11.2 s (4.7 to 5.1 times the time for 3.1 times the ranges); 1,134, 1,124 MB | **missed**; memory met | `bench reports --stores 1000 --ranges 2000000`, 8 cores |
| p99 during a flood | at most doubled | before, during: 5.4, 8.8; 5.9, 9.0; 7.7, 9.5; plain 6.0, 9.3: 1.2 to 1.6 times. The paced flood then takes 21 to 24 s. Just before it, while the 320 nodes register and connect, the p99 was 12.6, **25**, 9.9, 8.2 | met for the flood; over twice in two runs while the nodes connect | gateways on 10-27, `bench reports` on 28-31; `bench timestamps --save`, `bench merge --phases-at` |
| **EPYC. From idle to four times the peak: p50, p99, p99.9; CPU s for a million. One run each** | | | | |
| three idle members | no spinning | 0.29 of a core between them | no spinning, but high | |
| 25 gateways, 15,000/s | about a round trip a hop | 0.24, 0.58, 1.6; 83 | p50 is about 4 of the floor's round trips, for 3 hops | the floor's p50, p99: 0.06, 0.13 |
| 2,500, 15,000/s | the same | 0.29, 0.58, 0.91; 118 | about 5 round trips | the floor's p50, p99: 0.06, 0.12 |
| 2,500, 150,000/s | report | 0.30, 1.7, 2.7; 37 | | the floor's p50, p99: 0.06, 0.15 |
| 5,000, 1.5M/s | report | 4.3, 15, 21; 6.3 | | |
| 10,000, 1.5M/s | report | 10, 26, 29; 6.4 | | |
| 2,500, 3M/s | report | 3.2, 11, 15; 3.1 | | |
| 2,500, 6M/s | report | 3.1, 7.0, 9.9; 1.6 | | |
| 5,000, 3M/s | report | 6.5, 12, 13; 3.1 | | the floor's p50, p99: 8.4, 14 |
| 10,000, 6M/s | report | 16, 28, 32; 1.6; the generator's own lag 0.08 at p99 | | the floor's p50, p99: 18, 29 |
| **EPYC. Repair** | | | | |
| the bank's p99 during repair | 1.5 times quiet | quiet 18.9; a node 19.1 (1.01 times, 32 s); a rack 21.7 (1.14 times, 47 s); no violation | met, one run, at 100 transfers a second and not the default 300 | `bench repair --rate 100 --budgets on` |
| **Simulators and storage nodes (8 cores of a shared 32-core Xeon VM)** | | | | |
| group simulator | 100,000 seeds | seeds 5,000,000 to 5,099,999: no violation in 114,722,462 answers from 487,027 leaderships | met | `go test ./internal/lab/groupsim -run 'TestStorms$' -first 5000000 -seeds 100000` |
| `dead-node`, 20 seeds | 1.25 times the bound; 5 min | 1.115 to 1.149; 157 to 162 s | met | `sim dead-node --seed 1..20` |
| `dead-rack`, 20 seeds | the same; an hour | 1.084 to 1.085; 51 min | met | `sim dead-rack` |
| `failover-flood`, 20 seeds | no stale command | none; repair resumes in 2.1 to 7.1 s | met | `sim failover-flood` |
| `add-nodes`, 20 seeds | 1.15 times the least bytes, within 5%, then still | 1.021; within 3%; no later step | met | `sim add-nodes` |
| `hot-spot`, 20 seeds | 1.2 times the mean, no move undone | 1.120 to 1.153; none undone | met | `sim hot-spot` |
| unsafe steps; budget breaches | 0; 0 | none in those 100 runs, each of which took 43 s at most | met | the same |
| 1,000 nodes, 2 million ranges, 2 seeds | the scenarios run | all five meet their figures: 1.13 to 1.16; 1.08; none stale; 1.02; 1.13 to 1.14. The slowest took 125 s | met | `sim S --nodes 1000 --ranges 2000000` |
| planning while idle | 2% of a core | 0.043 to 0.048%; 0.15 to 0.17% at 2 million | met | `go test ./internal/lab/placesim -run - -bench Idle -count 3` |
| an idle node of 6,000 replicas | 200 MB, 5% of a core | 67 to 69 MB, 0.8 to 1.0% (six nodes, twice, over 20 s) | met | `dev --no-load --ranges 12000` |
| new leaders for a node's 2,000 ranges | within seconds | 0.96 s when killed, 3.6 s when frozen, once each | met | the same, until `node list` shows that it leads none |
| time after 100 failovers | within 5 s | 2.9 s ahead at most, over 100 leaders killed in 13 s | met | three `serve`, kill -9 and restart, `timestamp` after each |
| **EPYC. Hiccups** | | | | |
| needless elections, 50 ms hiccups | none in 30 min | none in 30.2 min, and no error or violation in 2.7 billion timestamps. CPU: 806 hiccups in 774 + 131 s, worst stall 84 and 90. Disk: 807 in 772 + 132 s, worst stall 34 and 24 | met, as four runs on fresh groups, and one sort of hiccup at a time | `F --kinds cpu-hiccup --faults 690`, then 116; `disk-hiccup`, 690, then 117 |
| **33 VMs** ([fast lane](fast-lane.md#on-real-machines-again)) | | | | |
| p99 | 1.5 times the floor's | ten relays 0.94, 0.86, 0.87 times; one on each gateway machine 1.01, 1.00, 1.08 | met | median of 20 machines |
| p99 as relays are added | falls | none 77, two 22, ten 12, one on each machine 5.8 to 6.8 | met; with none we are [slower than we were](fast-lane.md#on-real-machines-again) | `bench merge` |
| the leader loses power; is cut off | 500 | 150, 145, 148; 176, 196, 186 | met | ten relays |
| needless elections, 30 ms between members | none | none in 30 min at peak; p50 41, p99 57 | met | 23 VMs |
| **104 VMs at full size** ([by phase](full-size.md)) | | | | |
| violations of P1 to P7 | 0 | 0 in 1.35 billion timestamps, 180,740 transfers and 513,752 commands | met | `bench probe`, `bench merge` |
| p99; stall when the leader fails | record | 9.5; 130 to 166, and 427 in a partition | | |
| a node's repair | 5 min; 1.25 times the bound | 222 s: **1.5 times** | time met; **bound missed** | |
| a rack's repair, at 20 times the budgets | 1.25 times the bound | 348 s: **2.4 times**, through four failovers. Two disks wiped meanwhile left 156 ranges without a majority | **missed** | |
| the bank's p99 during repair | 1.5 times quiet | node 135, rack 187; quiet 132 to 165 | met | 200 transfers a second |
| **Correctness** ([promises](../docs/promises.md)) | | | | |
| the independent check | no violation | none under 1,447 faults, and 21 of 21 controls caught. [Two findings stay open](independent-check.md), and one of them breaks P1 | met, **with those** | |
| torture, an hour under the race detector | no violation; levels off | none under 1,515 faults; [no trend](torture.md). One race, inside `client-go` | met | seed 558627875 |
| fuzzers | every decoder | 38, with 10 million inputs; [none failed](fuzzing.md) | met | `make fuzz FUZZTIME=30s` |
| the tests | CI 15 min; pass on 2 cores | 4 min from empty caches on 12 cores; 7.5 min on 2 | met | `.ci/run`, `make test` |
| small enough to read in a day | | 31,000 lines ship; [the reading order](../docs/architecture.md) covers 11,000 | **missed** | |

Not measured: with 640,000 ranges, the other kinds of fault, skew, TLS and the stock client; the baseline's stalls; the bank's p99 with budgets off (33 and 121 times quiet at a7337e1), and anything with real TiKV nodes, PD or `pd-ctl`.

## Why the misses

- **With 640,000 ranges, a new leader has them all report again.** On one machine that work has no spare core, so the p99 is raised for 3 s and more, and a
  handover's worst wait is twice what it is without. Pacing trades this against the time until balancing may resume: at peak a flood takes 8 s on the Xeon, and 21 to 24 on the EPYC.
  The EPYC meets "at most doubled" only because it starts so high: on the Xeon, shortly before the final commit, a flood took the p99 from 0.4 to between 1.5 and 4.1, **a miss**.
- **A flood of 2 million ranges cost the leader its office** in two runs of four on the EPYC: about 8 s in, both followers found it silent. Three runs on the Xeon
  did not repeat that, and no pause of the collector there was over 7 ms. The cause is not known. It was never seen at 640,000.
- **The p99.9** is set by single pauses of a few ms, of a server's core or the generator's, so it did not fall as far as the p99. The floor's was 1.8 to 4.9 in the same minutes.
- **The stock client** waits for its own timers, which no server can shorten. A relay hides them.
- **CPU** is no lower than PD's, since the kernel's cost for a message is nearly all of it, and loops spin near the peak.
- **Real repairs** are slower than simulated ones: see [full size](full-size.md#what-missed).

Four floods and six dashboard runs on the EPYC were void, and made again: after the first failure at 2 million, the script had left that group running.
One of those floods failed on its stale routes; the others gave 1.0 to 1.25 times from a p99 of 11 to 13.

Earlier commits' figures are in [measurements](measurements.md), [fast lane](fast-lane.md), [the view](the-view.md) and [budgets](budgets.md).
