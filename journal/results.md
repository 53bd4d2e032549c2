# Results: every figure that was asked for

This page has each figure that issues 11 to 17 asked for, whether it was met or missed. **"This
version" and "now" mean builds that led to release 0.1.0,** which it compares with commit a3ea655.
None was measured again on 0.1.1, but for [the peak load](runs/cost-of-0.1.1.md) on some of its builds.

None of these runs gave a wrong timestamp, but they did not provoke [the bugs](bugs) that were found
later. On one machine, a frozen or cut-off leader stalls
gateways for a third as long as on a3ea655, or less. A killed leader stalled them for less than half
as long in two runs, and for as long in the third. This version also keeps serving through sick
machines. **It still misses most of issue 13's targets for stalls.** On a quiet VM its p99 wait at
the peak load is about half of a3ea655's. On a noisy one it missed each of issue 15's one-machine
targets at least once, and **was worse with 10,000 gateways**. On real machines without relays, its
p99 wait is 0.3 to 0.8 times a3ea655's, with our client or with PD's stock client.

The peak load is 2,500 gateways that ask for 1.5 million timestamps a second. A stall is the longest
that any request waited. Each figure is **the worst of three runs**, and the two versions ran
alternately, in pairs, unless a row or its linked runs say otherwise. The rows in bold give the
conditions for the rows below them.

| issue | what is measured, and under which conditions | target | a3ea655 | now | met or missed | where the runs are |
|---|---|---|---|---|---|---|
| **11** | **No wrong answer and no lost write, on real processes under faults. The independent check ran once on 294ebf8, with 37 scenarios and 1,517 faults.** | | | | | |
| 11 | Repeated or decreasing timestamps, in the independent check | 0 | some found | 0 | met | [runs](runs/independent-check.md#the-run-after-the-last-fixes) |
| 11 | Repeated IDs, in the same check | 0 | some found | 0 | met | [runs](runs/independent-check.md#the-run-after-the-last-fixes) |
| 11 | Lost acknowledged writes, in the same check | 0 | some found | 0 | met | [runs](runs/independent-check.md#the-run-after-the-last-fixes) |
| 11 | Safeguards of the consensus core that are known to be removable with no test failing | 0 | 8 | 0 | met | [runs](group-simulator.md) |
| 11 | Rare states that the group simulator counts and never reaches | 0 | not measured | 0 | met | [runs](group-simulator.md) |
| 11 | Highest Raft term to which the Spin model is searched exhaustively, with three members | enough to reproduce the old bugs | no model | 5 | met | [runs](model-check.md) |
| 11 | The same, with five members | enough to reproduce the old bugs | no model | 4 | met | [runs](model-check.md) |
| **12** | **One bad client, and reboots. These ran on a machine that was busy with other work.** | | | | | |
| 12 | An honest gateway's median wait, beside a greedy one with 1,000 streams at each member | not starved | 837 ms | 0.42 ms | met | [runs](sharing-by-identity.md) |
| 12 | Growth of the leader's memory, from one connection with 150 unfinished requests | bounded | 2,357 MB | 67 MB | met | [runs](sharing-by-identity.md) |
| 12 | Time until timestamps flow, when one member is down and another reboots (four reboots) | 2 s | no recovery by itself | 0.84 s | met | [runs](rejoining.md#a-reboot-while-one-member-is-down) |
| 12 | Time until a write is acknowledged, when one storage node is dead and another reboots cleanly (nine starts) | 2 s | no recovery by itself | 416 ms | met | [runs](storage-node-incarnations.md#measured) |
| 12 | The same, in the independent check on e0f8b74, on an overloaded machine | 2 s | no recovery by itself | 5.2 s | **missed** in one run of three | [runs](runs/independent-check.md) |
| **12** | **What the defences cost, on one machine at the peak load** | | | | | |
| 12 | p99 wait, median of five runs, on b373e9c | no slower | 11.3 ms | 8.3 ms | met | [runs](sharing-by-identity.md) |
| 12 | The same, with the stock client | no slower | 34.3 ms | 50.9 ms | **slower**, though within the range of a3ea655's runs | [runs](sharing-by-identity.md) |
| 12 | p99 wait with uneven traffic, median of seven runs, on 364964f | no slower | 1.65 ms | 1.75 ms | the same within noise | [runs](runs/issues-12-to-16.md#issue-12-the-peak-with-all-defences-in-place) |
| 12 | The same with TLS | no slower | 3.26 ms | 3.95 ms | the same within noise | [runs](runs/issues-12-to-16.md#issue-12-the-peak-with-all-defences-in-place) |
| 12 | p99 wait with the stock client and even traffic, in the same runs | no slower | 35.6 ms | 36.6 ms | the same within noise | [runs](runs/issues-12-to-16.md#issue-12-the-peak-with-all-defences-in-place) |
| 12 | p99 wait with TLS and four relays, median of six runs. The target is the figure without proofs of the relays' answers. | 9.4 ms | not measured | 12.7 ms | **slower**: the price of safety | [runs](runs/issues-12-to-16.md#issue-12-what-it-costs-to-distrust-relays) |
| 12 | The same without TLS, one run | 7.8 ms | not measured | 7.6 ms | met | [runs](runs/issues-12-to-16.md#issue-12-what-it-costs-to-distrust-relays) |
| **13** | **A change of leader, on one machine at the peak load with 640,000 ranges. The build is 6ce6377, and each kind of fault ran 21 times.** | | | | | |
| 13 | Stall when the leader is killed | 30 ms | 96 ms | 94 ms | **missed** in every run | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall when the leader is frozen | 40 ms | 183 ms | 54 ms | **missed** in two runs, when the frozen member came back | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall when the leader is cut off | 40 ms | 270 ms | 68 ms | **missed** in two runs | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall when the leader loses power | 40 ms | not measured | not measured | **never measured** on one machine |  |
| 13 | Stall when the leader's disk hangs | 40 ms | 82 ms | 33 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall in a planned handover, with no error | 15 ms | 148 ms | 35 ms | **missed** in every run | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall when a follower is killed | 30 ms | not measured | 23 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall when a follower is frozen | 30 ms | not measured | 44 ms | **missed** in every run | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall when a relay is killed | 30 ms | not measured | 18 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall when a relay is frozen | 30 ms | not measured | 30.4 ms | **missed** in one run, when the frozen relay came back | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Time until the p99 wait is normal again, after the leader is killed | 300 ms | 1,983 ms | 6,751 ms | **missed** | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, after the leader is frozen | 300 ms | 3,312 ms | 670 ms | **missed** | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, after the leader is cut off | 300 ms | 763 ms | 1,340 ms | **missed** | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, after the leader's disk hangs | 300 ms | 1,683 ms | 1,407 ms | **missed** | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, after a planned handover | 300 ms | 1,269 ms | 2,829 ms | **missed** | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, after a follower is killed | 300 ms | not measured | 2,203 ms | **missed** | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, after a follower is frozen | 300 ms | not measured | 2,025 ms | **missed** | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, after a relay is killed or frozen | 300 ms | not measured | 95 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Longest wait for a route when the leader is killed (a3ea655: [3 faults](runs/takeover.md)) | 100 ms | 1,601 ms | 305 ms | **missed** in two runs | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, when the leader is frozen | 100 ms | not measured | 60 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, when the leader is cut off | 100 ms | not measured | 100 ms | **at the limit**: it was read to the whole ms | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, when the leader's disk hangs | 100 ms | not measured | 95 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, in a planned handover | 100 ms | not measured | 239 ms | **missed** in one run | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, when a follower is killed or frozen | 100 ms | not measured | 80 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, when a relay is killed or frozen | 100 ms | not measured | 80 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Time until the new leader's range map is complete, after the leader is killed (a3ea655: [3 faults](runs/takeover.md)) | 1,000 ms | 20,630 ms | 531 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, after the leader is frozen | 1,000 ms | not measured | 337 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, after the leader is cut off | 1,000 ms | not measured | 384 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, counted from when the leader's disk hung | 1,000 ms | not measured | 1,165 ms | **missed** in one run | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, after a planned handover | 1,000 ms | not measured | 411 ms | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| **13** | **With 2 million ranges, on one machine at the peak load. A stall may be twice as long as above.** | | | | | |
| 13 | Leader killed, and leader frozen, one run each, before [a fix](after-the-election.md#two-million-ranges-at-the-peak-load) | 2 times the stalls above | not measured | no result | **failed**: 30 s after the first fault, the range map was not complete | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall when the leader is killed, after that fix (aee1d62), 4 faults | 60 ms | not measured | 84 ms | **missed** in two faults | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall when the leader is frozen, 4 faults | 80 ms | not measured | 97 ms | **missed** in two faults, when the frozen member came back | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall in the other kinds of fault | 2 times the targets above | not measured | not measured | **never measured** |  |
| 13 | Elections caused by the first reports of 2 million ranges, one run each | 0 | 1 | 0 | met, but **the cause is not proved** | [runs](takeover.md#the-first-flood-of-2-million-ranges) |
| **13** | **On real machines, with relays and 6,000 ranges. The target is half of a3ea655's stall.** | | | | | |
| 13 | Stall when the leader loses power, run 1 | 97 ms | 195 ms | 161 ms | **missed** | [runs](runs/real-machines.md#a-leader-that-is-lost) |
| 13 | The same, run 2 | 106 ms | 212 ms | 92 ms | met | [runs](runs/real-machines.md#a-leader-that-is-lost) |
| 13 | The same, run 3 | half of a3ea655's | void run | 182 ms | **missed** against either of a3ea655's other runs | [runs](runs/real-machines.md#a-leader-that-is-lost) |
| 13 | Time to repair a rack while the leader is killed every 30 s (706f541), one run. With no failover it took 103.5 s. | under 5% slower | not measured | 101.3 s | met | [runs](throttle.md#budgets-across-a-failover) |
| **13** | **The harm that elections do, at the peak load. A hiccup is a pause of 50 ms. The runs with hiccups and noise had no ranges.** | | | | | |
| 13 | Elections in 30 minutes with no fault, on one machine (b915573), in three runs | 1 at most | 0 | 0 | met | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | The same, with members 30 ms apart (7fe2381) | 1 at most | 0 | 0 | met | [runs](runs/real-machines.md#members-30-ms-apart) |
| 13 | p99.9 wait under hiccups of the CPU | below a3ea655's | 71 ms | 25 ms | met in all three pairs | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall under hiccups of the CPU | below a3ea655's | 119 ms | 35 ms | met in all three pairs | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | p99.9 wait under hiccups of the disk | below a3ea655's | 72 ms | 4.1 ms | met in all three pairs | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall under hiccups of the disk | below a3ea655's | 133 ms | 13 ms | met in all three pairs | [runs](runs/issues-12-to-16.md#issue-13-a-change-of-leader) |
| 13 | Stall when all members are noisy at once (d8fc2e2) | no worse than a3ea655's | 44 ms | 42 ms | met by the worst runs, but **missed** in one pair | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 13 | Elections in those three faults | leadership does not bounce | 0 | 0 | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 13 | Stall with 10% packet loss between members (6298aab). The figure for a3ea655 is the issue's. | no stall from one lost packet | 1,300 ms | 23 ms | met | [runs](failure-detection.md#on-real-machines) |
| 13 | Error of the timestamps' time after 1,000 handovers, simulated | 5 s | not measured | within 5 s | met, in the simulator only | [runs](failure-detection.md#wrong-guesses) |
| 13 | Largest growth of a member's heap over 1,000 handovers | no growth | not measured | 5 MB | met: another member's shrank by 4 MB | [runs](runs/takeover.md) |
| **14** | **Sick machines, on one machine at the peak load with four relays. The build is d8fc2e2. The p99 is counted from 1 s into the fault, and its target follows from that run's p99 before the fault.** | | | | | |
| 14 | The leader is cut off from relays and gateways: stall | 150 ms | 3,332 ms | 27 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader is cut off from relays and gateways: longest wait for a route | 150 ms | 3,437 ms | 36 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader is cut off from relays and gateways: p99 wait | 11.9 ms | 3,228 ms | 9.5 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The relays are cut off from the members: stall | 150 ms | 3,351 ms | 27 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The relays are cut off from the members: longest wait for a route | 150 ms | 12 ms | 32 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The relays are cut off from the members: p99 wait | 11.1 ms | 3,260 ms | 6.4 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader is cut off from the gateways: stall | 150 ms | 40 ms | 23 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader is cut off from the gateways: longest wait for a route | 150 ms | 3,531 ms | 31 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader is cut off from the gateways: p99 wait | 11.9 ms | 10.8 ms | 9.3 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader's link gains 20 ms: stall | 150 ms | 95 ms | 40 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader's link gains 20 ms: longest wait for a route | 150 ms | 74 ms | 68 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader's link gains 20 ms: p99 wait | 12.2 ms | 86.0 ms | 9.5 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader pauses for 90 ms in every 400 ms: stall | 150 ms | 123 ms | 47 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader pauses for 90 ms in every 400 ms: longest wait for a route | 150 ms | 96 ms | 64 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader pauses for 90 ms in every 400 ms: p99 wait | 11.4 ms | 100.9 ms | 9.7 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | One relay gains 8 ms: stall | 150 ms | 58 ms | 36 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | One relay gains 8 ms: longest wait for a route | 150 ms | 30 ms | 32 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | One relay gains 8 ms: p99 wait | 12.0 ms | 45.6 ms | 8.7 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader's link is capped at 5 Mbit/s: stall | 150 ms | 56 ms | 100 ms | met, but **worse** than a3ea655 | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader's link is capped at 5 Mbit/s: longest wait for a route | 150 ms | 45 ms | 161 ms | **missed** in one run | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader's link is capped at 5 Mbit/s: p99 wait | 12.0 ms | 39.7 ms | 10.5 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | 1% of all packets are lost: stall | 150 ms | 136 ms | 31 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | 1% of all packets are lost: longest wait for a route | 150 ms | 33 ms | 41 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | 1% of all packets are lost: p99 wait | 14.3 ms | 33.3 ms | 12.5 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | UDP is blocked: stall | 150 ms | 3,386 ms | 124 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | UDP is blocked: longest wait for a route | 150 ms | 727 ms | 33 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | UDP is blocked: p99 wait | 11.1 ms | 3,162 ms | 45.8 ms | **missed**. A cluster that never had UDP [had 53 ms](lagging-leaders.md#blocked-udp), in another run. | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | Extra messages from retries, hedges and races, in these faults except blocked UDP | 10% | not measured | 5.5% | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The same, with UDP blocked | 10% | not measured | 13% | **missed** | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The same, with a tenth of all packets reordered (another run) | 10% | not measured | 12% | **missed** | [runs](lagging-leaders.md#what-is-left) |
| 14 | The same, with a tenth of all packets lost (another run) | 10% | not measured | 23% | **missed** | [runs](lagging-leaders.md#what-is-left) |
| 14 | Faults after which the load did not spread out again | 0 | not measured | 0 | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| **14** | **Other faults of one member, relay or link, on one machine** | | | | | |
| 14 | Faults that missed a bound, of five more at the peak load, one run each | 0 | not measured | 0 | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | Faults that missed a bound, of 51, with 120 gateways and four relays, on early builds | 0 | not measured | 5 | **missed** | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The same, of 27, without relays | 0 | not measured | 2 | **missed** | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The same, of those seven, run again on a777bae | 0 | not measured | 2 | **missed** | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | Rise of the p99 wait under a relay that lies, simulated, seeds 1 to 7 | 3 ms | not measured | within 3 ms | met, in the simulator only | [runs](choosing-a-frontend.md) |
| 14 | Stall with five members under duplicated and reordered packets | reproduce the stall of 108 s, or rule it out | 809 ms | 892 ms | not reproduced; **its cause is unknown** | [runs](runs/impaired-networks.md#the-stall-of-108-s) |
| **14** | **Three zones 10 ms apart, on one machine, one run each. At the peak load the lab cannot delay packets on time, so fewer gateways were tried too.** | | | | | |
| 14 | The zones come apart, at the peak load: stall | 150 ms | 78 ms | 369 ms | **missed**, and worse than a3ea655 | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The zones come apart, at the peak load: longest wait for a route | 150 ms | 44 ms | 445 ms | **missed**, and worse than a3ea655 | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The zones come apart, at the peak load: p99 wait | 21.9 ms | 63.7 ms | 55.3 ms | **missed** | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader's zone is lost, at the peak load: stall | 150 ms and an election | 286 ms | 148 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader's zone is lost, at the peak load: longest wait for a route | 150 ms and an election | 267 ms | 174 ms | met, if an election may take three round trips | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The leader's zone is lost, at the peak load: p99 wait | 39.6 ms | 54.3 ms | 31.6 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | p99 wait in zones that have lasted, with 500 gateways | 15.0 ms | not measured | 14.6 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The same, with 1,000 gateways | 17.9 ms | not measured | 17.2 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | p99 wait from 1 to 3 s after the zones came apart, with 500 gateways | 15.0 ms | not measured | 18.6 ms | **missed** | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | The same, with 1,000 gateways | 17.9 ms | not measured | 23.7 ms | **missed** | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | Stall when the leader's zone is lost, the worse of those two loads | 150 ms and an election | not measured | 117 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| 14 | Longest wait for a route in the same fault | 150 ms and an election | not measured | 125 ms | met | [runs](runs/issues-12-to-16.md#issue-14-sick-machines) |
| **14** | **Sick machines, on real machines at the peak load with ten relays. The build is 7fe2381.** | | | | | |
| 14 | The leader is cut off from relays and gateways: stall | 150 ms | 5,433 ms | 105 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader is cut off from relays and gateways: longest wait for a route | 150 ms | 5,260 ms | 70 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader is cut off from relays and gateways: p99 wait | 1.25 times the p99 before | no answer | 34 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The relays are cut off from the members: stall | 150 ms | 5,457 ms | 192 ms | **missed** in one run | [runs](runs/real-machines.md#sick-machines) |
| 14 | The relays are cut off from the members: longest wait for a route | 150 ms | 12 ms | 31 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The relays are cut off from the members: p99 wait | 1.25 times the p99 before | no answer | 52 ms | **missed** in two runs | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader is cut off from the gateways: stall | 150 ms | 101 ms | 76 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader is cut off from the gateways: longest wait for a route | 150 ms | 5,426 ms | 59 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader is cut off from the gateways: p99 wait | 1.25 times the p99 before | 40 ms | 38 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader's link gains 20 ms: stall | 150 ms | 133 ms | 130 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader's link gains 20 ms: longest wait for a route | 150 ms | 68 ms | 109 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader's link gains 20 ms: p99 wait | 1.25 times the p99 before | 84 ms | 35 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader pauses for 90 ms in every 400 ms: stall | 150 ms | 168 ms | 139 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader pauses for 90 ms in every 400 ms: longest wait for a route | 150 ms | 99 ms | 165 ms | **missed** in two runs | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader pauses for 90 ms in every 400 ms: p99 wait | 1.25 times the p99 before | 44 ms | 36 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | One relay gains 8 ms: stall | 150 ms | 118 ms | 137 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | One relay gains 8 ms: longest wait for a route | 150 ms | 19 ms | 22 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | One relay gains 8 ms: p99 wait | 1.25 times the p99 before | 54 ms | 37 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader's link is capped at 5 Mbit/s: stall | 150 ms | 114 ms | 204 ms | **missed** in two runs | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader's link is capped at 5 Mbit/s: longest wait for a route | 150 ms | 37 ms | 262 ms | **missed** in every run | [runs](runs/real-machines.md#sick-machines) |
| 14 | The leader's link is capped at 5 Mbit/s: p99 wait | 1.25 times the p99 before | 45 ms | 35 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | 1% of all packets are lost: stall | 150 ms | 422 ms | 159 ms | **missed** in one run | [runs](runs/real-machines.md#sick-machines) |
| 14 | 1% of all packets are lost: longest wait for a route | 150 ms | 239 ms | 52 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | 1% of all packets are lost: p99 wait | 1.5 times the p99 before | 69 ms | 46 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | UDP is blocked: stall | 150 ms | 4,234 ms | 632 ms | **missed** in every run | [runs](runs/real-machines.md#sick-machines) |
| 14 | UDP is blocked: longest wait for a route | 150 ms | 585 ms | 32 ms | met | [runs](runs/real-machines.md#sick-machines) |
| 14 | UDP is blocked: p99 wait | 1.25 times the p99 before | 61 ms | 58 ms | **missed** in every run | [runs](runs/real-machines.md#sick-machines) |
| 14 | Three zones 10 ms apart: p99 wait | 58 ms | 67 ms | 59 ms | **just missed** | [runs](runs/real-machines.md#with-no-fault) |
| **15** | **Small machines: one machine on a quiet host. The build is 8b897d2.** | | | | | |
| 15 | p99 wait, members on 4 cores | 2 times the UDP floor | 27.1 ms | 11.8 ms | **not judged**: the floor was not measured in these runs | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | p99 wait, members on 10 cores | no worse in any run | 13.5 ms | 2.9 ms | met | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | The same, on 6ce6377 and another VM, whose host was busy in two of six runs | no worse in any run | 41 ms | 3.5 ms | met in all three pairs | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | Cores used at 150,000 timestamps a second | 2.5 cores | 5.5 cores | 3.3 cores | **missed** | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | The same, on an earlier build, with a load generator that spins as the floor's does, one run | 2.5 cores | 3.8 cores | 2.2 cores | met | [runs](pacing.md#the-result) |
| 15 | p99 wait with 10,000 gateways | 0.6 times a3ea655's | 24.3 ms | 15.3 ms | **just missed** in two pairs | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | Stall with 10,000 gateways and no fault | none set | 37 ms | 126 ms | **worse** in two pairs | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | p99 wait with uneven traffic (`--skew 1`) | only to be reported | 0.71 ms | 0.63 ms | no difference | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| **15** | **Small machines: one machine on a quiet host, after the rewrite. The build is 294ebf8.** | | | | | |
| 15 | p99 wait, members on 4 cores. The target is twice that run's UDP floor. | 21.8 ms | not measured | 13.6 ms | met in all three runs; **missed** in all three on a busy host (7e2a520) | [runs](runs/after-the-rewrite.md) |
| 15 | Cores used at 150,000 timestamps a second | 2.5 cores | not measured | 3.6 cores | **missed** | [runs](runs/after-the-rewrite.md) |
| **15** | **Small machines: one machine whose host was busy in all six runs. The build is 90446a8.** | | | | | |
| 15 | p99 wait, members on 4 cores. The target is twice that run's UDP floor. | 34 ms | 52 ms | 45 ms | **missed** in one run of three | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | p99 wait, members on 10 cores | no worse in any run | 27 ms | 22 ms | **missed** in two pairs of three | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | The same, in the first second after the load generator's warm-up | no worse in any run | 43 ms | 143 ms | **missed** in one pair of three | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | Cores used at 150,000 timestamps a second | 2.5 cores | 6.6 cores | 5.8 cores | **missed** in every run | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | Cores used by three idle members | 0.1 cores | 0.47 cores | 0.30 cores | **missed** in every run | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | p99 wait with 10,000 gateways | 0.6 times a3ea655's | 61 ms | 90 ms | **missed, and worse** in all three pairs | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | p99 wait with uneven traffic (`--skew 1`) | only to be reported | 12.7 ms | 26 ms | **worse** in two pairs of three | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | p99 wait with bursty traffic (`--burst 3`), which a3ea655's benchmark lacks | only to be reported | not measured | 84 ms | reported | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| 15 | p99 wait of stock clients, with a load generator that was up to 1,286 ms late | none set | 281 ms | 1,130 ms | better in two pairs, and **worse** in one | [runs](runs/issues-12-to-16.md#issue-15-small-machines-and-stock-clients) |
| **15** | **On real machines at the peak load. The build is 7fe2381.** | | | | | |
| 15 | p99 wait, no relay | 0.6 times a3ea655's | 103 ms | 43 ms | **missed** in two pairs of three | [runs](runs/real-machines.md#with-no-fault) |
| 15 | p99 wait of stock clients, no relay | 0.6 times a3ea655's | 201 ms | 78 ms | **just missed** in one pair of three | [runs](runs/real-machines.md#with-no-fault) |
| 15 | p99 wait of stock clients that know only the members, with ten relays | 1.5 times our client's | 213 ms | 67 ms | **missed** in every run | [runs](runs/real-machines.md#with-no-fault) |
| 15 | p99 wait with 10,000 gateways, two runs | 0.6 times a3ea655's | 356 ms | 138 ms | met | [runs](runs/real-machines.md#with-no-fault) |
| 15 | p99 wait with uneven traffic, one run | only to be reported | 52 ms | 40 ms | reported | [runs](runs/real-machines.md#with-no-fault) |
| 15 | p99 wait with uneven and bursty traffic, one run | only to be reported | not measured | 41 ms | reported | [runs](runs/real-machines.md#with-no-fault) |
| 15 | p99 wait when every connection is reset at once, one run | only to be reported | 119 ms | 185 ms | **worse** | [runs](runs/real-machines.md#with-no-fault) |
| **15** | **Stock clients, on one machine. The build is afd36fe, and the load is the peak, unless a row says otherwise.** | | | | | |
| 15 | p99 wait, members on 8 shared cores | none set | 57 ms | 48 ms | better in all three pairs | [runs](stock-shortcut.md#the-result) |
| 15 | The same, on 4 shared cores | none set | 127 ms | 110 ms | better in two pairs, and equal in one | [runs](stock-shortcut.md#the-result) |
| 15 | The same, each member on 2 cores of its own | none set | 201 ms | 75 ms | better in all three pairs | [runs](stock-shortcut.md#the-result) |
| 15 | Stall with relays, when the leader is killed or frozen | 100 ms | not measured | 103 ms | **missed** in one fault of ten | [runs](stock-steering.md#the-loss-of-the-leader-with-two-relays) |
| 15 | The same, after the relays have restarted (cf4db6c) | 100 ms | not measured | 146 ms | **missed** in five faults of six | [runs](stock-steering.md#the-loss-of-the-leader-with-two-relays) |
| 15 | The same, with 500 gateways at 300,000 timestamps a second | 100 ms | not measured | 42 ms | met | [runs](stock-steering.md#the-loss-of-the-leader-with-two-relays) |
| 15 | Errors in those 22 faults | 0 | not measured | 0 | met | [runs](stock-steering.md#the-loss-of-the-leader-with-two-relays) |
| 15 | Wait of the newest PD client at its start | no wait | 5.1 s | 0.1 s | met; run by hand, and not in CI | [runs](request-fields.md) |
| 15 | Median wait of a single caller, with no other load (5169aaa) | less than a3ea655's | 0.56 ms | 0.34 ms | met | [runs](stock-shortcut.md#the-result) |
| **15** | **Simplicity** | | | | | |
| 15 | Relays that a cluster allows | over 100 | 100 | about 1,000 | allowed, but **never run** on machines of their own; 120 on one machine collapsed | [runs](pacing.md#what-bounds-the-number-of-relays) |
| 15 | Tuning numbers between a gateway and its answer | fewer, and derived from measurement | about 38, by the issue's count | 158, of which 51 are fitted to our machines | **missed**: four derived rules were tried, and none measured as well | [runs](tuning-numbers.md) |
| **16** | **Repair, on one 8-core VM, one run. The build is 65227fd. Under a tenth of each range's bytes are real.** | | | | | |
| 16 | Time to repair a dead node, over the least that the budgets allow | 1.3 times | not measured | 1.14 times | met | [runs](throttle.md#against-pd) |
| 16 | The same, for a dead rack | 1.3 times | not measured | 1.05 times | met | [runs](throttle.md#against-pd) |
| 16 | Time to repair a dead node. The target is a tuned PD's time. | 22.1 s | not measured | 19.4 s | met, with a lower p99 | [runs](throttle.md#against-pd) |
| 16 | The same, for a dead rack | 44.3 s | not measured | 48.1 s | **missed**, though with a lower p99 | [runs](throttle.md#against-pd) |
| 16 | The bank's p99 while a node is repaired, over its p99 with no fault | 1.5 times | not measured | 1.21 times | met | [runs](throttle.md#against-pd) |
| 16 | The same, while a rack is repaired | 1.5 times | not measured | 1.17 times | met | [runs](throttle.md#against-pd) |
| 16 | Time to repair a range that is written at 40 MB/s, half of a node's copy budget (706f541) | repaired, moved and split | never repaired at 2 MB/s, in most runs | 15.5 s | met | [runs](runs/issues-12-to-16.md#issue-16-repair-on-real-nodes) |
| 16 | The simulator's error in the time of a repair | 30% | not measured | 6% | met | [runs](runs/issues-12-to-16.md#issue-16-repair-on-real-nodes) |
| **16** | **A shorter repair, with 240 ranges on one machine, two runs. The build is 294ebf8, which has the ban check.** | | | | | |
| 16 | Time to repair a dead node, over the least that the budgets allow, which is 6.6 s | 1.3 times | not measured | 1.35 times | **missed** in both runs, as on abf6fe5 (1.49) | [runs](runs/after-the-rewrite.md) |
| 16 | The same, for a dead rack | 1.3 times | not measured | 1.14 times | met | [runs](runs/after-the-rewrite.md) |
| 16 | The bank's p99 while a node is repaired, over its p99 with no fault | 1.5 times | not measured | 1.17 times | met | [runs](runs/after-the-rewrite.md) |
| 16 | The same, while a rack is repaired | 1.5 times | not measured | 1.14 times | met | [runs](runs/after-the-rewrite.md) |
| 16 | The bank's median with no fault. On abf6fe5 it was 9.5 ms. | none set | not measured | 12.0 ms | **slower** in both pairs | [runs](runs/after-the-rewrite.md) |
| **16** | **Repair, on twelve one-core VMs, four runs. The build is 65227fd, unless a row names another.** | | | | | |
| 16 | Time to repair a dead node, over the least that the budgets allow | 1.3 times | not measured | 1.44 times | **missed** in one run of four | [runs](throttle.md#against-pd) |
| 16 | The same, for a dead rack | 1.3 times | not measured | 1.70 times | **missed** in two runs of four | [runs](throttle.md#against-pd) |
| 16 | The same, for a dead node beside a noisy neighbour (c0ade60), two runs. On e1802fd, with the old throttle, it was 4.61. | 1.3 times | not measured | 1.26 times | met | [runs](throttle.md) |
| 16 | The same, beside a node that copies at 1 MB/s (706f541) | none set | not measured | 1.42 times | the least time counts the slow node in full | [runs](runs/issues-12-to-16.md#issue-16-repair-on-real-nodes) |
| 16 | Median time to repair a dead node. The target is a tuned PD's median. | 21.4 s | not measured | 20.1 s | met, with a lower p99 | [runs](throttle.md#against-pd) |
| 16 | The same, for a dead rack | 45.6 s | not measured | 55.0 s | **missed**, though with a lower p99 | [runs](throttle.md#against-pd) |
| 16 | The bank's p99 while a node is repaired, over its p99 with no fault. Under PD it was up to 8.1 times. | 1.5 times | not measured | 3.2 times | **missed** in every run | [runs](throttle.md#against-pd) |
| 16 | The same, while a rack is repaired. Under PD it was up to 13 times. | 1.5 times | not measured | 7.3 times | **missed** in every run | [runs](throttle.md#against-pd) |
| 16 | The same, on links that carry three quarters of the budget. With no throttle it was 524 times. | 1.5 times | not measured | 6.5 times | **missed** | [runs](throttle.md) |
| 16 | A range that is written at half of a node's copy budget (706f541) | repaired, moved and split | not measured | moved and split | **not shown**: the writer did not reach its rate | [runs](runs/issues-12-to-16.md#issue-16-repair-on-real-nodes) |
| 16 | The simulator's error in the time of a repair | 30% | not measured | 15% | met, but it does **not** predict the range that is written | [runs](throttle.md#the-simulators-predictions) |
| 16 | Time to repair a dead rack at full size, on 320 storage nodes, over the least | 1.3 times | 2.4 times | not measured | **never measured** on this version | [runs](runs/full-size.md) |
| **16** | **The issue's other cases, on one machine, one run each. In the simulator, a3ea655 means its planner or its budgets.** | | | | | |
| 16 | Replicas left after an hour on a node that reaches no member, simulated | 0 | 20 | 0 | met | [runs](repair-that-finishes.md) |
| 16 | Time to repair a node beside one that copies at 1 MB/s and does not say so, simulated | the slow node is given up | over 3,600 s | 91 s | met | [runs](repair-that-finishes.md) |
| 16 | Replicas that a rack loses by being 45 s late during a drain, simulated | no needless copy | 116 | 15 | met: those copies were already under way | [runs](repair-that-finishes.md) |
| 16 | Data copied in a rolling restart beside five flapping nodes, simulated | no needless copy | 627 GB | 0 GB | met | [runs](repair-that-finishes.md) |
| 16 | Data on the fullest node over the mean, as a bulk load of random keys ends | it spreads during the load | 2.0 times | 1.3 times | met | [runs](growth.md) |
| 16 | The same, for appended keys | it spreads during the load | 2.6 times | 1.9 times | **partly met**: it stays two ranges behind | [runs](growth.md) |
| 16 | Splits for load, in 70 s, of a range that is only appended to | not again and again | 8 | 3 at most | met | [runs](growth.md) |
| 16 | Time to fill 32 new nodes in one rack, simulated | not 12 hours | 12 h 7 min | 2 h 39 min | met, by a higher budget | [runs](growth.md) |
| 16 | Time to fill 4 nodes added to 20, simulated. The target is a tuned PD's time. | under 5 min | 11 min 19 s | 5 min 34 s | **missed** | [runs](growth.md) |
| **17** | **The rewrite, on one machine with a quiet host. The build is 294ebf8, and each target is abf6fe5's figure.** | | | | | |
| 17 | p99 wait at the peak, members on 10 cores | 3.6 ms | not measured | 3.5 ms | met; **worse** in all three pairs on a busy host (7e2a520) | [runs](runs/after-the-rewrite.md) |
| 17 | The same, on 4 cores | 14.7 ms | not measured | 13.6 ms | met; **worse** in all three pairs on a busy host (7e2a520) | [runs](runs/after-the-rewrite.md) |
| 17 | Stall when the leader is killed, in nine faults | 39 ms | not measured | 39 ms | met | [runs](runs/after-the-rewrite.md) |
| 17 | Stall when the leader is frozen, in nine faults | 56 ms | not measured | 61 ms | **worse** in one fault; the median is 1.5 ms higher | [runs](runs/after-the-rewrite.md) |
| 17 | Stall in a planned handover, in nine faults | 33 ms | not measured | 41 ms | **worse** in two faults; the median is 2 ms lower | [runs](runs/after-the-rewrite.md) |
| 17 | Cores used at 150,000 timestamps a second | 3.4 cores | not measured | 3.6 cores | **worse** in one pair, and better in two | [runs](runs/after-the-rewrite.md) |
| 17 | p99 wait at 150,000 a second, members on 4 cores | 2.5 ms | not measured | 17.3 ms | **worse** in two pairs, and again in a later series; the suspected change was then taken back, in bd09fdc | [runs](runs/after-the-rewrite.md) |

## The conditions

- **One machine** is a 32-core EPYC VM, with default settings, the servers on 10 cores, and the load
  on the others. Each group of rows had a fresh VM, and some of their hosts were busy.
  [The runs](runs/issues-12-to-16.md#how-this-version-was-measured) say how busy.
- **Real machines** are [67 virtual machines](runs/real-machines.md) that were short of CPU. Trust
  their ratios, and not their absolute figures.
- **Each group of rows names its build.** Changes made after that build are not measured.
- **A stall includes the return** of the process that failed, and the end of a sickness.
- **The p99 wait is normal** when it is within twice the same run's p99 with no fault. This version
  has the lower p99 with no fault, so it is held to a lower line than a3ea655.
- **The UDP floor** is a bare counter with no consensus, under the same load on the same cores.
- **The bank** is a workload of transfers between accounts. It stands for the foreground traffic.

The issues also set aims beyond these targets. This page judges only the targets.

The figures that were asked of a3ea655 in its own time are in [runs/a3ea655.md](runs/a3ea655.md).
