# The figures of a3ea655

These are the figures that were asked of the previous version, commit a3ea655, against the targets
of its own time. [results.md](../results.md) has today's.

**All were measured on f369e76,** the last commit before a3ea655 that changed any behaviour. Unless
a row says otherwise, there were 2,500 gateways at 1.5 million timestamps a second, with default
settings. The servers had 10 cores of a 32-core VM, and the load had the rest. Several figures in
one cell are separate runs, in order, the bad ones too. No run had a violation, and our client had
no error.

Two VMs were used. The **Xeon** is like the one on which the targets were set, but its host is
shared and its speed varies. The **EPYC** is quiet, and so slow that the floor fills its ten cores.
The **floor** is a bare counter over TCP, with no consensus, and ran just before each run, as in
[measurements.md](measurements.md). The load generator ran as root, and so [had priority on its own
cores](../replaced-tests.md).

Unless another command is named, a run is `meridian bench failover` with the flags in the last
column. A run with no fault has `--kinds none` too.

## The peak load on the Xeon

| figure | target | measured | verdict | how |
|---|---|---|---|---|
| p99 wait, our client | twice the floor's; the aim is 1 ms | 0.26, 0.35, 0.36, 0.28 ms | aim met | `bench timestamps --duration 6s` |
| the floor's p99 in those runs | | 1.05, 0.32, 3.2, 3.0 ms | | |
| p99 wait, when gateways connect as the group forms | the same | 0.34, 2.1, **5.6**, 4.1, **4.6** ms | **missed in two runs of five** ([a guess why](../busy-loops.md#the-result)) | no flags |
| the floor's p99 in those runs | | 2.9, 3.1, 2.3, 2.1, 2.2 ms | | |
| p99 wait in eight later runs of either kind, with no floor | | 0.24 to 0.39 ms | | |
| p99 wait, uneven traffic | the same | 0.29, 0.22, 0.37 ms | aim met | `--skew 1` |
| the floor's p99 in those runs | | 2.1, 2.0, 2.1 ms | | |
| p99.9 wait, even traffic | 4 times the p99; the aim is 5 ms | **1.2**, 1.0, **3.9**, 0.67 ms | aim met, but **over 4 times the p99 in three runs of seven**, with the next row | the runs of the first row |
| p99.9 wait, uneven traffic | the same | 0.58, **0.91**, 0.60 ms | | `--skew 1` |
| p99 wait with TLS | 1.5 times that without | 0.36, 0.42, 0.46 ms | about 1.3 times; one run's p99.9 was 17 ms | `--tls` |
| p99 wait, stock client | 15 times the floor's; the aim is 6 | 23, 19, 21 ms | met, at 7.3, 6.4 and 8.8 times. It would miss against this floor's best minutes. | `--client pd` |
| p99 wait with 640,000 ranges | twice the floor's | 0.91, 0.92, 1.03 ms | met | `--ranges 640000` |
| the floor's p99 in those runs | | 2.9, 0.82, 2.5 ms | | |

## The peak load on the EPYC

| figure | target | measured | verdict | how |
|---|---|---|---|---|
| the floor's p99 | | 7.0, 6.4, 7.5 ms | | Its median was 3.1 to 3.6 ms. In runs of 53 s, the VM's cores waited for their host for 26, 4 and 14 s. |
| the floor's p99 in the baseline's runs | | 7.4, 7.5, 7.7 ms | | |
| p99 wait, our client | twice the floor's; the aim is 1 ms | 6.6, 5.4, 7.5 ms | met, at 0.8 to 1.0 times; aim missed | no flags |
| median wait, our client | | 2.7, 2.4, 2.9 ms | | the same runs |
| p99 wait, uneven traffic | the same | 3.0, 0.74, 1.25 ms | met | `--skew 1` |
| p99.9 wait, even traffic | 4 times the p99; the aim is 5 ms | 9.4, 7.7, 19.6 ms | met, at 2.9 times at most; aim missed | no flags |
| p99.9 wait, uneven traffic | the same | 7.4, 1.3, 3.6 ms | met; aim missed | `--skew 1` |
| p99 wait, stock client | 15 times the floor's; the aim is 6 | 41, 29, 34 ms | aim met, at 5.9, 4.5 and 4.6 times | `--client pd` |
| the same on the baseline, 3eba114, alternating with those runs | | 72, 74, 86 ms | | its members under `taskset`, and `bench timestamps --client pd --duration 6s` |
| p99 wait with TLS | 1.5 times that without | 8.8, 6.3, 8.0 ms | met, at 1.34, 1.17 and 1.07 times | `--tls` |
| p99 wait with the lease alone, and no quorum check | only to be reported | 6.5, 10.6, 6.0 ms | Against 6.6, 5.4 and 7.5 ms, the quorum check costs nothing that shows. | `--lease-only` |
| CPU for a million timestamps | only to be reported; PD takes 5.1 s | 6.1, 6.3, 6.1 s | no gain on PD | no flags |
| the same with the lease alone | | 6.0 to 6.2 s | | |
| the same with the stock client | | 5.9 to 6.2 s | | |
| the same for the floor | | 6.7 s | | |
| p99 wait with the dashboard closed, 640,000 ranges and 1,000 nodes | | 6.2, 5.3, 5.7 ms | Its p99.9 was 9.9, 7.1 and 8.3 ms. | `bench reports --stores 1000 --stay` and `bench timestamps --duration 6s` |
| the same with the dashboard open | not slowed | 5.0, 4.8, 6.0 ms | met. Its p99.9 was 7.5, 8.3 and 15.7 ms. | There was no browser: curl fetched the leader's `/api/scene`, overview and history each second. |
| the dashboard's slowest request | | 0.34 to 0.50 s | | |

## Stalls

Each kind of fault ran 20 times, with `--kinds KIND`. The worst stall includes the return of the
process that failed. On the EPYC, each fault of the leader caused one election, which makes 20 for
each kind, and the other faults caused none. No handover caused an error. The target for the time
until the p99 is normal again was 1 s.

| machine | fault | target, ms | aim, ms | worst stall, ms | median stall, ms | longest time until the p99 is normal again | verdict |
|---|---|---|---|---|---|---|---|
| Xeon | leader killed | 150 | 50 | 39 | 16 | 720 ms | aim met |
| Xeon | leader frozen | 300 | 150 | 136 | 131 | 614 ms | aim met |
| Xeon | planned handover | 25 | 5 | 18 | 10 | **1,171 ms** once, and otherwise 854 ms | met |
| EPYC | `leader-killed` | 150 | 50 | 44 | 31 | 438 ms | aim met |
| EPYC | `leader-frozen` | 300 | 150 | 148 | 134 | 451 ms | aim met |
| EPYC | `leader-cut-off` | 300 | 150 | 232 | 142 | 608 ms | met. The next worst stalls were 180 and 152 ms. |
| EPYC | `leader-disk-hung` | 1,000 | none | 400 | 142 | 3.8 s after the disk hung | met. Nine stalls were 380 to 400 ms. |
| EPYC | `leader-stopped`, a planned handover | 25 | 5 | 25 | 19 | 287 ms | **at the limit**: it was read to the whole ms, so it was 24.5 to 25.5 ms. The next worst was 21 ms. |
| EPYC | `follower-killed` | 100 | 20 | 94 | 39 | 507 ms | met. The 94 ms fell outside the faults' own windows, where the worst was 63 ms. |
| EPYC | `follower-frozen` | 100 | 20 | 48 | 38 | 97 ms | met |
| EPYC | `relay-killed --relays 2` | 100 | 20 | 80 | 28 | 119 ms | met. The 80 ms were at its return, and its death cost 45 ms. |
| EPYC | `relay-frozen --relays 2` | 100 | 20 | 55 | 29 | 302 ms | met |
| EPYC | leader killed, with `--ranges 640000` | 150 | | 110 | 79 | **2.9 s** | stall met |
| EPYC | leader frozen, with those ranges | 300 | | 151 | 140 | 0.23 s | met |
| EPYC | planned handover, with those ranges | 25 | | **55** | **39** | **2.7 s** | **missed** |

Without ranges, the p99 on the EPYC was normal again within 0.61 s, which meets the target. That is
not shown for the hung disk, which is not felt at once, so that its time starts before any stall.
With 640,000 ranges the target was **missed**: kills and handovers each took over 1 s at least six
times.

These faults ran 3 times each on the EPYC, with `--faults 3`:

| case | target | each stall, ms | errors | verdict |
|---|---|---|---|---|
| `--lease-only`, leader killed | only to be reported | 258, 252, 251 | | It would miss 150 ms. |
| `--lease-only`, leader frozen | only to be reported | 376, 369, 366 | | It would miss 300 ms. |
| `--client pd`, leader killed | under 1 s | **1,189**, 733, 680 | 45,013 | **missed** once |
| `--client pd`, leader frozen | under 1 s | **5,689, 4,798, 4,391** | 13.5 million | **missed**. The generator's own lag reached 1.3 s at its p99. |
| `--client pd`, leader stopped | under 1 s | 327, 226, 163 | 37 | met |
| `--client pd --relays 2`, leader killed | under 1 s | worst 107, median 83 | none | met |
| the same, leader frozen | under 1 s | worst 230, median 176 | none | met |
| the same, leader stopped | under 1 s | worst 106, median 97 | none | met |

## Reports of 640,000 ranges, on the EPYC

A *flood* is all ranges reporting at once. The floods below ran with `bench reports`, against fresh
members on 8 cores. Memory is the leader's peak resident size.

| figure | target | measured | verdict |
|---|---|---|---|
| p99 wait at the peak load, while those ranges report periodically (`--ranges 640000`) | twice the floor's | 5.8, 5.3, 5.8 ms | met |
| the floor's p99 in those runs | | 7.0, 7.4, 6.4 ms | |
| our p99.9 in those runs | | 9.8, 7.3, 7.9 ms | |
| time to absorb a flood of packed reports | 3 s | 2.38, 2.38, 2.43 s | met |
| memory for it | 600 MB | 507, 504, 502 MB | met |
| time to absorb a flood as TiKV sends it (`--plain`) | 3 s | 2.61, 2.57, 2.59 s | met |
| memory for it | 600 MB | 560, 561, 554 MB | met |
| time to absorb a flood of 2 million ranges (`--stores 1000 --ranges 2000000`) | linear growth | 12.2, 11.2 s | **missed**: 4.7 to 5.1 times the time for 3.1 times the ranges. **The other two runs of four failed, because the leader lost its leadership during the flood, with no fault.** |
| memory for it | linear growth | 1,134, 1,124 MB | met |

We also ran a flood at the peak load. The gateways had cores 10 to 27, and `bench reports` had cores
28 to 31. `bench timestamps --save` and `bench merge --phases-at` cut the run into phases. The
leader paces such a flood, which then takes 21 to 24 s.

| reports | p99 before, ms | p99 while the 320 nodes register and connect, ms | p99 during the flood, ms |
|---|---|---|---|
| packed | 5.4 | 12.6 | 8.8 |
| packed | 5.9 | **25** | 9.0 |
| packed | 7.7 | 9.9 | 9.5 |
| plain | 6.0 | 8.2 | 9.3 |

The p99 may at most double. The flood met that, at 1.2 to 1.6 times. While the nodes connected, it
was over twice as high in two runs.

## From idle to four times the peak, on the EPYC

Each row is one run. Three idle members used 0.29 of a core between them. So they do not spin, which
was the target, but that is high.

| gateways | timestamps a second | median wait, ms | p99, ms | p99.9, ms | CPU for a million timestamps, s | the floor's median, ms | the floor's p99, ms |
|---|---|---|---|---|---|---|---|
| 25 | 15,000 | 0.24 | 0.58 | 1.6 | 83 | 0.06 | 0.13 |
| 2,500 | 15,000 | 0.29 | 0.58 | 0.91 | 118 | 0.06 | 0.12 |
| 2,500 | 150,000 | 0.30 | 1.7 | 2.7 | 37 | 0.06 | 0.15 |
| 5,000 | 1.5 million | 4.3 | 15 | 21 | 6.3 | | |
| 10,000 | 1.5 million | 10 | 26 | 29 | 6.4 | | |
| 2,500 | 3 million | 3.2 | 11 | 15 | 3.1 | | |
| 2,500 | 6 million | 3.1 | 7.0 | 9.9 | 1.6 | | |
| 5,000 | 3 million | 6.5 | 12 | 13 | 3.1 | 8.4 | 14 |
| 10,000 | 6 million | 16 | 28 | 32 | 1.6 | 18 | 29 |

The target for the first two rows was about one round trip for each of the 3 hops. Their medians are
about 4 and about 5 of the floor's round trips. The other rows were only to be reported. In the
last, the generator's own lag was 0.08 ms at its p99.

## Hiccups, on the EPYC

The target was no needless election in 30 minutes of hiccups, which are pauses of 50 ms. It was met,
though as four runs on fresh groups, with one kind of hiccup at a time. In 30.2 minutes there was no
election, and no error or violation in 2.7 billion timestamps.

| kind | `--faults` in its two runs | hiccups in all | length of the two runs | worst stall in each |
|---|---|---|---|---|
| `cpu-hiccup` | 690 and 116 | 806 | 774 and 131 s | 84 and 90 ms |
| `disk-hiccup` | 690 and 117 | 807 | 772 and 132 s | 34 and 24 ms |

## Repair, on the EPYC

The bank's p99 during a repair may be 1.5 times its p99 with no fault. That was met in one run of
`bench repair --rate 100 --budgets on`, so at 100 transfers a second and not the default 300. There
was no violation.

| phase | the bank's p99 | over its p99 with no fault | the repair took |
|---|---|---|---|
| no fault | 18.9 ms | | |
| a node is repaired | 19.1 ms | 1.01 times | 32 s |
| a rack is repaired | 21.7 ms | 1.14 times | 47 s |

## Simulators and storage nodes

These ran on 8 cores of a shared 32-core Xeon VM. The five scenarios ran as `sim SCENARIO --seed S`,
with the 20 seeds from 1 to 20. A repair's *bound* is the least time that the budgets allow.

| figure | target | measured | verdict | how |
|---|---|---|---|---|
| violations in the group simulator | none in 100,000 seeds | none, in 114,722,462 answers from 487,027 leaderships | met | seeds 5,000,000 to 5,099,999: `go test ./internal/lab/sim/groupsim -run 'TestStorms$' -first 5000000 -seeds 100000` |
| time to repair a node, over the bound | 1.25 times | 1.115 to 1.149 times | met | `dead-node` |
| time to repair a node | 5 min | 157 to 162 s | met | `dead-node` |
| time to repair a rack, over the bound | 1.25 times | 1.084 to 1.085 times | met | `dead-rack` |
| time to repair a rack | an hour | 51 min | met | `dead-rack` |
| commands from stale knowledge after a failover | none | none | met; repair resumes in 2.1 to 7.1 s | `failover-flood` |
| bytes moved to fill new nodes, over the fewest possible | 1.15 times | 1.021 times | met | `add-nodes` |
| the furthest node from the mean afterwards | within 5%, and then still | within 3% | met, with no later step | `add-nodes` |
| the hottest node's load, over the mean | 1.2 times, with no move undone | 1.120 to 1.153 times | met, with none undone | `hot-spot` |
| unsafe steps in those 100 runs | 0 | none | met | Each run took 43 s at most. |
| breaches of a budget in those runs | 0 | none | met | |
| the five scenarios with 1,000 nodes and 2 million ranges, 2 seeds | they run | a node 1.13 to 1.16 times; a rack 1.08; no stale command; new nodes 1.02; the hottest node 1.13 to 1.14 | all five meet their targets | `--nodes 1000 --ranges 2000000`; the slowest took 125 s |
| CPU for planning while idle | 2% of a core | 0.043 to 0.048% | met | `go test ./internal/lab/sim/placesim -run - -bench Idle -count 3` |
| the same with 2 million ranges | | 0.15 to 0.17% | met | the same |
| memory of an idle node with 6,000 replicas | 200 MB | 67 to 69 MB | met | `dev --no-load --ranges 12000`: six nodes, twice, over 20 s |
| its CPU | 5% of a core | 0.8 to 1.0% | met | the same |
| time until a killed node's 2,000 ranges have new leaders | within seconds | 0.96 s | met | the same cluster, once, until `node list` shows that it leads none |
| the same for a frozen node | within seconds | 3.6 s | met | the same |
| how far timestamps are ahead after 100 failovers | within 5 s | 2.9 s at most | met | Three `serve` processes had 100 leaders killed by `kill -9` and restarted, in 13 s, with `timestamp` after each. |

## On real machines

| figure | target | measured | verdict |
|---|---|---|---|
| **[33 VMs](fast-lane.md#on-real-machines-again)** | | | |
| p99 wait over the floor's with ten relays, by the median of 20 machines | 1.5 times | 0.94, 0.86, 0.87 times | met |
| the same with a relay on each gateway machine | 1.5 times | 1.01, 1.00, 1.08 times | met |
| p99 wait with no relay, from `bench merge` | it falls as relays are added | 77 ms | met, but [slower than we had been](fast-lane.md#on-real-machines-again) |
| the same with two relays | | 22 ms | |
| the same with ten | | 12 ms | |
| the same with one on each gateway machine | | 5.8 to 6.8 ms | |
| stall when the leader loses power, with ten relays | 500 ms | 150, 145, 148 ms | met |
| stall when it is cut off | 500 ms | 176, 196, 186 ms | met |
| needless elections with 30 ms between members, on 23 VMs, in 30 min at the peak load | none | none | met. The median wait was 41 ms, and the p99 57 ms. |
| **[104 VMs at full size](full-size.md)** | | | |
| violations of P1 to P7 in 1.35 billion timestamps, 180,740 transfers and 513,752 commands, by `bench probe` and `bench merge` | 0 | 0 | met |
| p99 wait | only to be recorded | 9.5 ms | |
| stall when the leader fails | only to be recorded | 130 to 166 ms | In a partition it was 427 ms. |
| time to repair a node | 5 min | 222 s | met |
| the same, over the bound | 1.25 times | **1.5 times** | **missed** |
| time to repair a rack at 20 times the budgets, through four failovers, over the bound | 1.25 times | **2.4 times** | **missed**. It took 348 s, and two disks that were wiped meanwhile left 156 ranges without a majority. |
| the bank's p99 while a node is repaired, at 200 transfers a second | 1.5 times the 132 to 165 ms with no fault | 135 ms | met |
| the same while a rack is repaired | the same | 187 ms | met |

## Correctness

| figure | target | measured | verdict |
|---|---|---|---|
| violations of [the promises](../../docs/promises.md) in the independent check | none | none, under 1,447 faults | met, and 21 of 21 planted violations were caught. But **[two findings stayed open](independent-check-a3ea655.md), and one of them breaks P1**. |
| violations in an hour of torture under the race detector, with seed 558627875 | none, and the use of resources levels off | none, under 1,515 faults | met, with [no trend](torture.md). There was one data race, inside `client-go`. |
| fuzzers, by `make fuzz FUZZTIME=30s` | one for every decoder | 38 | met: [none failed](fuzzing.md) in 10 million inputs |
| time for `.ci/run` from empty caches, on 12 cores | 15 min | 4 min | met at a3ea655 |
| time for `make test` on 2 cores | it passes | 7.5 min | met at a3ea655. For later commits, see [the runs on 2 cores](../flaky-tests.md#on-two-cores). |
| lines of code that ship | small enough to read in a day | 31,000 | **missed**. [The reading order](../../docs/architecture.md) covered 11,000. |

These were not measured:

- With 640,000 ranges: the other kinds of fault, uneven traffic, TLS and the stock client.
- The baseline's stalls.
- The bank's p99 with the budgets off. At a7337e1 it was 33 and 121 times its figure with no fault.
- Anything with real TiKV nodes, PD or `pd-ctl`.

## Why the misses

- **With 640,000 ranges, a new leader had them all report again.** On one machine there is no spare
  core for that work. So the p99 was raised for 3 s and more, and a handover's worst wait was twice
  what it is without ranges. Pacing the reports lowers that p99, but delays balancing: at the peak
  load a flood took 8 s on the Xeon, and 21 to 24 s on the EPYC. The EPYC met "at most doubled" only
  because its p99 starts so high. On the Xeon, shortly before the final commit, a flood took the p99
  from 0.4 ms to between 1.5 and 4.1 ms, which is **a miss**.
- **A flood of 2 million ranges cost the leader its leadership** in two runs of four on the EPYC.
  About 8 s in, both followers found it silent. Three runs on the Xeon did not repeat that, and no
  pause of the garbage collector there was over 7 ms. The cause was not known, and [a later
  look](../takeover.md#the-first-flood-of-2-million-ranges) has a guess. It was never seen with
  640,000 ranges.
- **The p99.9** is set by single pauses of a few ms, of a server's core or of the generator's. So it
  did not fall as far as the p99. The floor's p99.9 was 1.8 to 4.9 ms in the same minutes.
- **The stock client** waits for its own timers, which no server can shorten. A relay hides the
  leader's failure from it.
- **CPU time** was no lower than PD's, since the kernel's cost for a message is nearly all of it,
  and loops spin near the peak load.
- **Real repairs** were slower than simulated ones: see [the full-size
  run](full-size.md#what-missed).

Four floods and six runs with the dashboard on the EPYC were void, and were made again. After the
first failure at 2 million ranges, the script had left that group running. One of those floods
failed on that group's stale routes. In the others, the p99 rose by 1.0 to 1.25 times, from between
11 and 13 ms.

Earlier commits' figures are in [measurements.md](measurements.md), [fast-lane.md](fast-lane.md),
[budgets.md](budgets.md) and [the range map](../range-map.md).
