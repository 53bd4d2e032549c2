# The runs for issues 12 to 16

[results.md](../results.md) has the worst figure of each kind, with its target and verdict. This
page has the conditions and the single runs behind those figures. "Now" is the build that each
section names. A fault is named as `meridian-lab bench failover --kinds` names it.

## How this version was measured

Unless a row says otherwise, its figures are from a 32-core EPYC VM, with 2,500 gateways at 1.5
million timestamps a second, default settings, and servers on 10 cores. The builds ran
`meridian bench failover` alternately, three times, a3ea655 first. No run had an error or a wrong
answer, and no run is left out. A row that links to an entry was measured as that entry describes.

Each table had a fresh VM, and **some of their hosts were busy**. The next table shows how long the
VM's cores waited for the host in all during each run, which Linux calls steal time. It also shows
how late the load generator itself was at worst, which is counted in every wait. Changes made after
a table's build are not measured.

| table | build | figure | a3ea655, run 1 | run 2 | run 3 | now, run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|---|---|
| issue 13 | 6ce6377 | wait for the host, s | 28 | 0.9 | 430 | 97 | 1.0 | 3.0 |
| | | generator's lag, ms | 68 | 58 | 70 | 46 | 34 | 7 |
| 30 minutes with no fault | b915573 | wait for the host, s | | | | 2.9 | 2.1 | 1.8 |
| | | generator's lag, ms | | | | 9 | 8 | 8 |
| issue 14 | d8fc2e2 | wait for the host, s | 21 | 1.0 | 9.8 | 1.3 | 17 | 5.9 |
| | | generator's lag, ms | 76 | 21 | 7 | 5 | 5 | 5 |
| issue 15 | 90446a8 | wait for the host, s | 141 | 106 | 54 | 326 | 126 | 47 |
| | | generator's lag, ms | 98 | 373 | 79 | 1,286 | 115 | 69 |

## Issue 12: what it costs to distrust relays

[Proofs](../relay-proofs.md#the-cost) are used only with TLS, and only through relays. These runs
had `--relays 4`, and compare the builds just before and after them (6e74cb3 and 92e33a5), and
c6aad47 with and without them.

| figure | without proofs | with proofs | verdict |
|---|---|---|---|
| p99 at the peak with TLS, the median of six runs | 9.4 ms | 12.7 ms | **slower**, for safety |
| p99 at the peak without TLS, one run | 7.8 ms | 7.6 ms | no slower |

## Issue 12: the peak with all defences in place

These are seven alternating pairs of a3ea655 and 364964f, on one VM of 32 cores whose host was busy
during the first four. The command is `bench failover --kinds none --faults 4`, with 2,500 gateways
at 1.5 million timestamps a second. No run had a wrong answer or an error.

| p99 wait, ms | pair 1 | 2 | 3 | 4 | 5 | 6 | 7 | median |
|---|---|---|---|---|---|---|---|---|
| `--skew 1`, a3ea655 | 1.65 | 1.69 | 2.26 | 8.96 | 1.61 | 0.95 | 0.77 | 1.65 |
| `--skew 1`, now | 2.22 | 2.59 | 5.28 | 1.62 | 1.57 | 1.75 | 0.89 | 1.75 |
| `--skew 1 --tls`, a3ea655 | 7.36 | 12.2 | 13.4 | 2.04 | 3.26 | 1.57 | 0.85 | 3.26 |
| `--skew 1 --tls`, now | 7.07 | 10.3 | 1.08 | 7.52 | 2.02 | 3.95 | 0.77 | 3.95 |
| `--client pd`, a3ea655 | 53.8 | 42.2 | 43.5 | 34.6 | 35.6 | 28.2 | 28.4 | 35.6 |
| `--client pd`, now | 41.7 | 39.2 | 36.6 | 35.6 | 32.4 | 35.3 | 37.1 | 36.6 |

**The two cannot be told apart here, and this version shows no gain.** Its medians are 3% to 21%
higher, and well inside a3ea655's ranges. Three earlier pairs, with cd26522 on another VM, gave 2.34,
2.24 and 1.43 ms against 1.08, 1.31 and 1.96 ms now. With TLS they gave 1.18, 4.51 and 2.18 ms against
5.89, 2.26 and 3.22 ms. With both `--skew 1` and `--client pd`, the busiest stock clients could not
keep up on either version, and waited for seconds.

## Issue 13: a change of leader

These ran on 6ce6377 with `--ranges 640000`, and with `--relays 2` for a relay's faults. Each kind
of fault ran 21 times on this version. On a3ea655, with its own benchmark, each of the leader's
faults ran 6 times, and the hung disk 3 times. A stall includes the return of the process that
failed.

The median stall was 34 ms for a killed leader, 30 ms for a frozen one, 37 ms for one that was cut
off, and 21 ms for a handover. The 21 kills cost 23 elections. "Normal" means within twice the run's
own quiet p99. Without relays, that was usually about 3 ms on this version and 6 ms on a3ea655, so
this version is held to a lower line. The host was busy in our first run and in a3ea655's third.

At 2 million ranges on aee1d62, the four kills stalled for 34, 42, 82 and 84 ms. The four freezes
stalled for 36 to 48 ms, and the victims' returns for 42 to 97 ms. Routes waited 293 ms at most, and
the range map was complete after 1.0 to 1.6 s. The VM waited 17 s for its host, and the generator
was at most 35 ms late.

The 30 minutes with no fault were runs of 545, 679 and 580 s, with 640,000 ranges. Their p99s were
3.2, 3.2 and 3.0 ms, their longest stalls 36, 23 and 41 ms, and their longest waits for a route 83,
106 and 71 ms.

| the worst in each run, ms | a3ea655, run 1 | run 2 | run 3 | now, run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|
| stall, leader killed | 96 | 90 | 94 | 94 | 36 | 41 |
| stall, leader frozen | 140 | 141 | 183 | 49 | 54 | 39 |
| stall, leader cut off | 270 | 234 | 268 | 68 | 39 | 40.1 |
| stall, leader's disk hangs | 31 | 82 | 24 | 33 | 26 | 22 |
| stall, planned handover | 89 | 39 | 148 | 29 | 29 | 35 |
| stall, follower killed | | | | 23 | 22 | 18 |
| stall, follower frozen | | | | 43 | 43 | 44 |
| stall, relay killed | | | | 16 | 18 | 18 |
| stall, relay frozen | | | | 29 | 30.4 | 26 |
| p99 normal again, leader killed | 1,562 | 470 | 1,983 | 6,751 | 1,137 | 476 |
| p99 normal again, leader frozen | 217 | 221 | 3,312 | 388 | 670 | 505 |
| p99 normal again, leader cut off | 763 | 546 | 677 | 145 | 1,340 | 511 |
| p99 normal again, leader's disk hangs | 1,683 | 583 | 934 | 1,309 | 907 | 1,407 |
| p99 normal again, planned handover | 566 | 1,269 | 739 | 776 | 2,829 | 1,250 |
| p99 normal again, follower killed | | | | 506 | 2,203 | 855 |
| p99 normal again, follower frozen | | | | 2,025 | 1,371 | 422 |
| wait for a route, leader killed | | | | 305 | 98 | 114 |
| wait for a route, leader frozen | | | | 60 | 34 | 35 |
| wait for a route, leader cut off | | | | 92 | 57 | 100 |
| wait for a route, leader's disk hangs | | | | 80 | 95 | 92 |
| wait for a route, planned handover | | | | 83 | 88 | 239 |
| range map complete, leader killed | | | | 468 | 359 | 531 |
| range map complete, leader's disk hangs | | | | 922 | 873 | 1,165 |
| stall in nine CPU hiccups, which caused 7 elections in each run now, and none on a3ea655 | 115 | 59 | 119 | 35 | 30 | 32 |
| their p99.9 | 54 | 53 | 71 | 25 | 24 | 25 |
| stall in nine disk hiccups, which caused no election | 23 | 15 | 133 | 11 | 13 | 8.3 |
| their p99.9 | 8.6 | 12.5 | 72 | 4.0 | 4.1 | 3.6 |

## Issue 14: sick machines

These ran at the peak load on d8fc2e2, with `--relays 4 --hold 3s`. The same benchmark ran a3ea655
through `--binary`. Each run had one fault of each kind, and a cell is the worst of three runs. It
includes the moment at which the fault ends. The p99 is counted from 1 s into the fault. Its target
is 1.25 times that run's p99 before the fault, or 3 ms more if that is higher. For 1% loss it is 1.5
times, or 4 ms more. A wait for a route or a timestamp may be 150 ms.

| fault | a3ea655: stall, ms | now: stall, ms | a3ea655: wait for a route, ms | now: wait for a route, ms | a3ea655: p99, ms | now: p99, ms | target for the p99, ms | verdict |
|---|---|---|---|---|---|---|---|---|
| `leader-cut-from-clients` | 3,332 | 27 | 3,437 | 36 | 3,228 | 9.5 | 11.9 | met |
| `relays-cut-from-members` | 3,351 | 27 | 12 | 32 | 3,260 | 6.4 | 11.1 | met |
| `leader-cut-from-gateways` | 40 | 23 | 3,531 | 31 | 10.8 | 9.3 | 11.9 | met |
| `leader-slow` | 95 | 40 | 74 | 68 | 86.0 | 9.5 | 12.2 | met |
| `leader-pausing` | 123 | 47 | 96 | 64 | 100.9 | 9.7 | 11.4 | met |
| `relay-slow` | 58 | 36 | 30 | 32 | 45.6 | 8.7 | 12.0 | met |
| `leader-capped` | 56 | 100 | 45 | 161 | 39.7 | 10.5 | 12.0 | **missed** for routes, in one run |
| `loss-1-percent` | 136 | 31 | 33 | 41 | 33.3 | 12.5 | 14.3 | met |
| `udp-blocked` | 3,386 | 124 | 727 | 33 | 3,162 | 45.8 | 11.1 | waits met; p99 **missed** ‡ |
| `members-noisy` | 44 | 42 | 38 | 41 | 26.9 | 22.1 | a3ea655's | **missed** for routes, and in single pairs for the rest |
| `three-zones`, one run | 78 | 369 | 44 | 445 | 63.7 | 55.3 | 21.9 | **missed**, with longer waits than a3ea655's |
| `zone-lost`, one run | 286 | 148 | 267 | 174 | 54.3 | 31.6 | 39.6 | met, if an election may take three round trips |
| `leader-starved` * | | 64 | | 72 | | 9.6 | 12.9 | met |
| `leader-deaf` * | | 62 | | 83 | | 8.6 | 12.0 | met |
| `leader-lossy` † | | 46 | | 42 | | 12.7 | 13.7 | met |
| `relay-starved` † | | 42 | | 8 | | 11.0 | 13.0 | met |
| `relay-capped` † | | 28 | | 15 | | 9.9 | 13.6 | met |

\* One run on b13e574, and † one run on 1314319, both with servers on 9 of 27 cores. ‡ TCP carries
less than UDP, and the issue then compares with a cluster that never had it. Such a cluster
[had 53 ms](../lagging-leaders.md#blocked-udp) on those 9 cores, but was not run beside these.

Retries, hedges and races added at most 5.5% to the gateways' messages, but **9 to 13% with UDP
blocked, where 10% is allowed**. The load spread out again after every fault, and no fault caused
more than one new term. **A capped leader still stalls gateways nearly twice as long as on
a3ea655,** which keeps its leader, so that its requests wait behind the full link for as long as the
cap lasts.

| fault | figure, ms | a3ea655, run 1 | run 2 | run 3 | now, run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|---|
| `leader-cut-from-clients` | stall | 3,330 | 3,332 | 3,185 | 23 | 20 | 27 |
| | route | 3,437 | 3,311 | 3,116 | 22 | 25 | 36 |
| | p99 | 3,146 | 3,228 | 3,113 | 8.6 | 6.8 | 9.5 |
| | p99 before | | | | 7.8 | 6.7 | 8.9 |
| `relays-cut-from-members` | stall | 3,320 | 3,351 | 3,326 | 24 | 26 | 27 |
| | route | 12 | 4 | 4 | 32 | 18 | 4 |
| | p99 | 3,228 | 3,260 | 3,260 | 4.4 | 4.4 | 6.4 |
| | p99 before | | | | 6.9 | 7.4 | 8.1 |
| `leader-cut-from-gateways` | stall | 40 | 28 | 29 | 18 | 23 | 23 |
| | route | 3,353 | 3,531 | 3,201 | 30 | 31 | 25 |
| | p99 | 10.2 | 9.9 | 10.8 | 7.6 | 8.8 | 9.3 |
| | p99 before | | | | 7.4 | 8.8 | 8.9 |
| `leader-slow` | stall | 93 | 95 | 94 | 34 | 40 | 36 |
| | route | 64 | 74 | 65 | 40 | 68 | 53 |
| | p99 | 84.5 | 85.5 | 86.0 | 7.4 | 9.2 | 9.5 |
| | p99 before | | | | 7.0 | 9.5 | 9.2 |
| `leader-pausing` | stall | 123 | 109 | 115 | 35 | 47 | 37 |
| | route | 96 | 91 | 94 | 39 | 64 | 54 |
| | p99 | 100.9 | 94.7 | 96.8 | 6.9 | 9.5 | 9.7 |
| | p99 before | | | | 7.8 | 9.1 | 8.4 |
| `relay-slow` | stall | 58 | 55 | 57 | 36 | 34 | 36 |
| | route | 14 | 12 | 30 | 9 | 32 | 10 |
| | p99 | 45.6 | 44.5 | 45.6 | 7.4 | 8.1 | 8.7 |
| | p99 before | | | | 7.5 | 9.0 | 9.0 |
| `leader-capped` | stall | 51 | 56 | 56 | 77 | 79 | 100 |
| | route | 42 | 45 | 40 | 121 | 161 | 133 |
| | p99 | 32.4 | 37.1 | 39.7 | 8.0 | 8.9 | 10.5 |
| | p99 before | | | | 7.4 | 8.1 | 9.0 |
| `loss-1-percent` | stall | 136 | 130 | 136 | 30 | 31 | 31 |
| | route | 33 | 25 | 22 | 22 | 32 | 41 |
| | p99 | 33.3 | 32.6 | 33.0 | 10.2 | 12.5 | 11.7 |
| | p99 before | | | | 6.7 | 9.5 | 8.8 |
| `udp-blocked` | stall | 3,386 | 3,341 | 3,370 | 71 | 124 | 111 |
| | route | 652 | 492 | 727 | 31 | 33 | 29 |
| | p99 | 3,162 | 3,129 | 3,162 | 37.6 | 44.3 | 45.8 |
| | p99 before | | | | 6.3 | 8.9 | 8.1 |
| `members-noisy` | stall | 44 | 38 | 44 | 34 | 42 | 41 |
| | route | 38 | 34 | 38 | 30 | 40 | 41 |
| | p99 | 26.9 | 20.4 | 15.7 | 22.1 | 19.8 | 20.2 |
| | p99 before | | | | 6.9 | 8.8 | 8.4 |

The lab [cannot delay the peak's packets on time](../lagging-leaders.md#zones): in our run of
`three-zones` above, 24% of them came over 1 ms late. Zones were therefore also measured with fewer
gateways, each at the peak's rate, once, on a build close to 363dea0.

| zones 10 ms apart | 500 gateways | 1,000 gateways | target | verdict |
|---|---|---|---|---|
| p99 in one zone, ms | 2.0 | 4.3 | | |
| p99 in zones that have lasted, ms | 14.6 | 17.2 | 15.0 and 17.9 | met |
| p99 from 1 to 3 s after the zones came apart, ms | 18.6 | 23.7 | the same | **missed** |
| stall when the leader's zone is lost, ms | 117 | 109 | 150 and an election | met |
| wait for a route then, ms | 115 | 125 | 150 and an election | met |

| other figures | target | measured | verdict |
|---|---|---|---|
| 51 faults of one member, relay or link, 120 gateways, four relays, early builds | as above | timestamps waited 94 ms at most; routes 177 ms under `leader-capped`; four p99s up to 1.6 ms over, on 2 busy cores | **missed** in five |
| 27 of them without relays | as above | 59 ms at most; routes 211 ms under `leader-lossy`; a p99 of 17 ms under `follower-starved` | **missed** in two |
| those seven again, on a777bae | as above | five met; `leader-capped` had a route of 184 ms and a p99 0.5 ms over, and `relay-gateways-capped` a p99 1.9 ms over | **missed** in two |
| retries and races with a tenth of all packets reordered, or lost | 10% | 12% and 23% | **missed** |
| a lying relay, [simulated](../choosing-a-frontend.md), seeds 1 to 7 | p99 within 3 ms | within it | met |
| five members, [scrambled packets](impaired-networks.md#the-stall-of-108-s) | the stall of 108 s reproduced or ruled out | 892 ms | not reproduced |
| the nine rows [on real machines](real-machines.md#sick-machines), three runs | as above | four rows met every bound in every run | **missed** in five rows; the longest wait was 632 ms, with UDP blocked |

## Issue 15: small machines and stock clients

The first table has the runs on 90446a8. **Their VM's host was busy in all six runs:** the UDP
floor's p99 on 10 cores was 6 to 15 ms, where a quiet host gives about 4 ms.

The ratios of this version's p99 to a3ea655's, pair by pair, were 0.34, 0.67 and 0.78
[on real machines](real-machines.md#with-no-fault) with our client, and 0.61, 0.35 and 0.32 with the
stock client. With relays, the stock client's p99 was 1.7 to 1.9 times our client's. On one machine,
[with 2 cores for each member](../stock-shortcut.md#the-result), the stock client's p99 was 0.33 to
0.47 times a3ea655's.

| `--kinds none`, 3 to 6 s a run | a3ea655, run 1 | run 2 | run 3 | now, run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|
| 10 cores: p99, ms | 27 | 16.2 | 11.5 | 19.6 | 16.9 | 22 |
| p99.9, ms | 52 | 24 | 15.9 | 29 | 27 | 32 |
| the UDP floor's p99, ms | 12.8 | 15.0 | 5.8 | 10.0 | 9.0 | 12.8 |
| 10 cores, on 6ce6377 and another VM: p99, ms | 6.1 | 7.9 | 41 | 3.5 | 2.8 | 2.9 |
| `bench timestamps`: p99 of the first second, ms | 43 | 13.3 | 16.3 | 143 | 12.7 | 4.9 |
| p99 of the next two seconds, ms | 23 | 13.5 | 22 | 133 | 6.1 | 5.0 |
| `--server-cores 4`: p99, ms | 36 | 52 | 47 | 45 | 40 | 23 |
| the UDP floor's p99, ms | 13.6 | 15.0 | 16.0 | 17.1 | 22 | 16.2 |
| `--gateways 10000`: p99, ms | 51 | 61 | 56 | 71 | 90 | 86 |
| median wait, ms | 22 | 26 | 26 | 14.6 | 22 | 10.9 |
| longest wait, ms | 82 | 108 | 106 | 282 | 281 | 525 |
| the generator's longest lag, ms | 14 | 17 | 8 | 103 | 87 | 27 |
| `--rate 150000`: cores used | 5.4 | 5.7 | 6.6 | 5.4 | 5.8 | 4.5 |
| median wait, ms | 1.0 | 1.5 | 0.55 | 1.8 | 2.0 | 0.83 |
| p99, ms | 11.8 | 10.5 | 5.1 | 11.5 | 11.7 | 2.3 |
| three idle members: cores used | 0.44 | 0.47 | 0.47 | 0.30 | 0.16 | 0.13 |
| `--skew 1`: p99, ms | 12.7 | 5.0 | 5.4 | 26 | 12.9 | 2.6 |
| `--burst 3`: p99, ms | | | | 84 | 10.1 | 5.3 |
| `--client pd`: p99, ms | 75 | 281 | 91 | 1,130 | 116 | 54 |
| the generator's lag at p99, ms | 23 | 232 | 45 | 1,065 | 69 | 12.4 |

**The tail at 10,000 gateways is not explained.** In our third run the generator was at most 27 ms
late and there was no election, yet one wait took 525 ms. [An earlier
build](../pacing.md#the-result) had p99s of 16 to 19 ms there, against a3ea655's 25 to 28, and used
3.7 to 4.0 cores at 150,000 a second. We do not know how much of the difference is the host's.

On another VM, with servers on 8 cores, e1802fd and three later builds had p99s of 21 to 38 ms in
most runs, against 46 ms in one run of a3ea655, and all showed that tail at times. In the one
episode that was traced, the frontends' queues were at most 11 ms long, and a worker of the
generator had stood still for 177 ms.

Five rows were measured once more on 8b897d2, alternately. That VM's cores waited for their host for
0.3 s in a run at most. The floor, the first second and idle members were not measured again.

| `--kinds none --faults 2` | a3ea655, run 1 | run 2 | run 3 | now, run 1 | run 2 | run 3 | verdict |
|---|---|---|---|---|---|---|---|
| 10 cores: p99, ms | 5.3 | 13.5 | 6.9 | 2.8 | 2.9 | 2.8 | met |
| `--skew 1`: p99, ms | 0.56 | 0.71 | 0.57 | 0.62 | 0.63 | 0.59 | no difference |
| `--server-cores 4`: p99, ms | 24.7 | 27.1 | 23.7 | 10.6 | 10.8 | 11.8 | 0.40 to 0.50 times |
| `--gateways 10000`: p99, ms | 24.3 | 24.2 | 23.7 | 15.1 | 15.3 | 13.6 | 0.62, 0.63 and 0.57 times: **just missed** in two pairs |
| its longest wait, ms | 37 | 35 | 34 | 126 | 30 | 95 | **worse** in two pairs |
| its generator's longest lag, ms | 5 | 2 | 2 | 9 | 2 | 64 | |
| `--rate 150000`: cores used | 5.5 | 4.7 | 4.9 | 3.3 | 3.2 | 3.3 | **missed** |

**The tuning numbers have not been derived from measurement,** as the issue asks. There are more of
them than on a3ea655, and some are still absolute rates, such as `BusyMessagesPerS` in
`internal/tso/udp/steer.go`.

## Issue 16: repair on real nodes

[The throttle's entry](../throttle.md) has the conditions and every run. Real machines are twelve
one-core VMs, with four runs; one machine is an 8-core VM, with one. Under a tenth of each range's
bytes are real. The build is 65227fd with default settings, unless a row names another. The bound is
the least time that the copy budgets allow, and "quiet" is the same run's figure with no fault. A
figure with no unit is a ratio. The cases are those that issue 16 numbers.

| figure | must reach | aim | one machine | real machines | verdict |
|---|---|---|---|---|---|
| a dead node, over the bound | 1.3 | 1.1 | 1.14 | 1.11, 1.13, 1.25, 1.44 | met, but **missed in one run of four** |
| a dead rack, over the bound | 1.3 | 1.1 | 1.05 | 1.12, 1.19, 1.31, 1.70 | met on one machine; **missed in two runs of four** |
| a dead node, against tuned PD | no slower | twice as fast | 19.4 s against 22.1 | median 20.1 s against 21.4 | met, with a lower p99; aim missed |
| a dead rack, against tuned PD | no slower | twice as fast | 48.1 s against 44.3 | median 55.0 s against 45.6 | **missed**, though with a lower p99 |
| the bank's p99 over quiet, a node | 1.5 | 1.2 | 1.21 | 1.7 to 3.2 (PD: 2.4 to 8.1) | met on one machine; **missed** on real ones |
| the bank's p99 over quiet, a rack | 1.5 | 1.2 | 1.17 | 4.4 to 7.3 (PD: 6.1 to 13) | met on one machine; **missed** on real ones |
| a range written at half a node's budget (706f541) | repaired, moved, split; each byte about once | | at 40 MB/s: repaired in 15.5 s, drained in 32.8 s, split throughout; its two logged copies each ran once | moved and split, but the writer reached only 7.5 of 20 MB/s | met on one machine; **not shown** on real ones |
| the simulator's error in a repair's time | 30% | 10% | 3% and 6% | 0 to 15% of the median | met, except for the written range, which it does **not** predict |
| case 2: a node beside a noisy neighbour, over the bound (c0ade60) | 1.3 | 1.1 | | 1.25, 1.26; e1802fd took 4.61 | met |
| case 4: a node beside one that copies 1 MB/s, over the bound | | | | 1.42 (706f541) | the bound counts the slow node in full |
| links that carry three quarters of the budget: p99 over quiet | 1.5 | 1.2 | | 6.5; with no throttle 524 | **missed** |
| issue 13: a rack's repair, with the leader killed every 30 s (706f541) | under 5% slower | | | 101.3 s against 103.5 | met |

[Growth](../growth.md), case 6, was measured on one machine, one run each, with the first version of
the throttle.

| figure | asked | a3ea655 | now | verdict |
|---|---|---|---|---|
| a bulk load of random keys: the fullest node over the mean as it ends | spreads meanwhile | 2.0 | 1.3 | met |
| the same, appended | spreads meanwhile | 2.6 | 1.9 | partly: it stays two ranges behind |
| splits for load of a range that is only appended to | not again and again | 8 in 70 s | 3 at most | met |
| 32 nodes in one new rack, simulated | not 12 hours | 12 h 7 min, at its budgets | 2 h 39 min | met, by a higher budget |
| 4 nodes added to 20, simulated | tuned PD: under 5 min | 11 min 19 s, at its budgets | 5 min 34 s | **missed**; real nodes took 66 s for a fifth of the data |

## Charts

The first chart is of a3ea655, through a failover.

![The wait through a failover](../../docs/failover.svg)

A leader that is cut off from its clients, 20 ms slower, or pausing hurt a3ea655 for as long as the
fault lasted, as the next chart shows. In the last chart, of this version on one machine, it costs one
change of leader and a wait of 35 ms.

![The wait through a sick leader on a3ea655](../../docs/sick-leader-a3ea655.svg)
![The wait through a sick leader now](../../docs/sick-leader.svg)
