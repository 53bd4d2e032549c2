# The whole target on real machines

## The questions

One machine of 32 cores carries either the target's gateways or a few hundred real storage nodes, and not both. 4 million real ranges do not fit in its memory at all.

1. Where each machine is limited in packets, how many relays give the lowest p99, and does pacing their polls help? The aim is 20 ms, and at most twice the bare counter's p99.
2. Does the whole target hold together, through the faults of [the plan for 1,000 machines](thousand-machines.md), the silent loss of a zone, its return, and a restart of the fleet?

## The machines

This is the smallest cluster that we expected to carry the load. Each zone has a third of every row but the last.

| machines | cores each | what runs on each |
|---|---|---|
| 3 | 8 | a member |
| 63 | 4 | 8 of the 504 storage nodes; three machines are a rack |
| 24 | 2 | a relay |
| 36 | 4 | about 278 of the 10,000 gateways |
| 1 | 8 | the probe, the bank, and the operator's commands |

Everything uses mutual TLS. There are 4 million ranges, which declare 16 MB each and are empty but for the bank's accounts. The gateways ask for 2 million timestamps and 10,000 routes a second,
by Zipf's law over the whole fleet, in bursts of three times the rate. The settings are the defaults, but for `repair_wait=10s`, `rack_wait=20s` and `merge_bytes=1MB`.

The same scripts were first rehearsed on one machine, with 16 network namespaces, 12 storage nodes and 60 gateways.

The network is tunnelled through the machines' own processors, with a least round trip of 2 to 3 ms. A machine with 2 cores is full at 13,000 to 20,000 requests and answers a second, and a member at about 60,000.
The queue is ahead of the sockets. Processors differ by up to a factor of two, between machines and between runs.

## The first run: it did not hold

The build was that of "bench: deal one uneven fleet over machines, with routes and a restart". No answer was wrong, in 87 million timestamps and 1,650 transfers. **The planned faults were never reached.**

| what was done | what happened |
|---|---|
| The storage nodes start | 3.7 million ranges had reported after 20 s. Leadership moved twice, and `status` said nothing of the data for 70 s. |
| The whole load, for 24 s | It collapsed: ten elections, and a stall of 32 s. |
| 10,000 gateways connect | It took 35 s, with the members half idle. |
| Timestamps alone, for 20 s | The p99 was 99 to 1,188 ms, with elections. |
| Only the bank; a zone is frozen for 60 s | The bank never opened, since lookups failed for over 90 s. The range map was not complete 70 s after the zone's return. Leadership moved six times in 80 s. |

Made-up nodes and loopback had hidden nearly all of this. The causes are in [bouncing-leader](../bugs/bouncing-leader.md), [storms](../storms.md) and [millions-of-ranges](../millions-of-ranges.md).

## Relays and pacing

This used 88 machines: no storage nodes, and 48 relays, of which some were started. The build had the first cures for storms, and trial rules that a variable switched every 9 s.
Each figure is of the last 5 s of one such step, in ms. No answer was wrong, in 612 million.

| relays | p50 | p99 | p99 with the best trial rules | the bare counter's p99, on the median machine |
|---|---|---|---|---|
| 0 | 528 | **3,244** | 165, 177 | |
| 12 | | | 141, 194 | |
| 24 | 35, 28 | 92, 67 | 58, 60, 75 | 62 |
| 48 | 24, 20, 23 | 67, 53, 58 | 38, 41, 48, 55, 56 | 102 |

The bare counter has even gateways without bursts, no TLS, and no way to leave a slow machine, which is why 48 relays are worse for it. So **20 ms is out of reach on these machines**:
one exchange with a relay takes 5 ms, and its quorum check 7. The aim of twice the counter's p99 is met. More relays were better up to the 48 that we had.

| trial rule, each added to those above | p99 with 24 relays | with 48 |
|---|---|---|
| none | 67 | 53 |
| no race against a member, and no first hedge to one | 67 | 51 |
| one batch in flight | 65 | 46 |
| polls 2 or 3 ms apart, instead of 0.6 or 1.2 | 60, before the two rules above | 44 |
| polls not paced at all | | 44 |
| a fixed interval of 10 ms | 62 | 39 |
| an interval of two or three times the mean reported delay | 58 | 38 |

- **Pacing the polls makes no difference here.** A poll takes 5 to 7 ms, and a relay has two or three in flight, so it sends about 400 a second in any case.
- **Gateways crowd onto the members,** since one hop beats two until the member is full. With 24 relays, the members got a fifth of all requests, and every relay's quorum check took 16 ms instead of 7.
- The steps drift, and one run's noise is about 15%, so no single rule's gain is established.
- The collapse without relays is [creeping-queue](../bugs/creeping-queue.md).

## The second run: it held for 74 s

The build was that of "journal: record the gaps in transfers through silent nodes and zones". There were 151 machines, with 48 relays. Gateways knew their zones, and followed the route feed.
One storage machine was starved by its host, so that its eight nodes came and went throughout. We raised `repair_wait` to 30 minutes, and began the load before the range map was complete, which it never became.

| from, s | fault | p99, ms | stall, ms | routes a second, of 7,300 asked for |
|---|---|---|---|---|
| 0 | none | 389 | 1,390 | 5,800 |
| 24 | The leader loses power. | 143 | 438 | 2,500 |
| 44 | A handover. | 185 | 541 | 2,600 |
| 54 | A follower is frozen for 5 s. | 249 | 921 | 4,600 |
| 64 | none | 369 | 729 | 600 |
| 74 | Timestamps collapse, and do not recover in the 300 s of further faults. | 48,000 | 105,000 | 200 |

The figures are of the 26 gateway machines whose generators had ended in time. None of their 481 million timestamps was wrong, and the other ten had reported none.
The bank's 2,510 transfers and 18 snapshots were right, but **its final balances could not be read.**

- After each change of leader, reports were taken at 300 a second, because waiting lookups starved them of the map's lock ([report-floods](../report-floods.md)).
- So most lookups could not be answered, and [their repeats piled up](../bugs/piling-lookups.md).
- Once the members' links were full, sessions ended, and the fleet's new connections kept them full. A member had 17,499, and the members could not call each other.

## The third run: it held through single faults

The build was that of "journal: record the second run on real machines", on as many machines, with the default waits. The first reports took about 80 s.
No answer was wrong, in 1.19 billion timestamps, and in 20,632 transfers whose final balances were checked.

| from, s | fault | p50, ms | p99, ms | stall, ms | longest time without a route, s | longest gap of one teller, s |
|---|---|---|---|---|---|---|
| 0 | none | 24 | 322 | 1,322 | 0.3 | 16 |
| 24 | A follower loses power. | 22 | 122 | 352 | 0.2 | 13 |
| 44 | A handover to that member. | 26 | 266 | 482 | **10.8** | 10 |
| 54 | The leader is frozen for 5 s. | 27 | 373 | 1,964 | 0.8 | 6 |
| 74 | A handover. | 26 | 237 | 2,691 | 0.4 | 9 |
| 89 | The leader's link gains 20 ms. | 44 | 139 | 295 | 0.4 | 13 |
| 119 | The relays cannot reach the leader. | 32 | 635 | 1,962 | 1.4 | 9 |
| 144 | Half of the relays lose power. | 30 | 147 | 474 | 0.4 | |
| 179 | Two members lose power for 10 s. | | | **94 s without a timestamp** | 101 | 200 |

- The generator's own lag was 14 to 128 ms at the p99, and the machine with the busiest gateway may well decide these figures. On an ordinary one, the longest wait of a quiet second was 55 to 185 ms.
- The bank made only about 115 of its 200 transfers a second, so its gaps show contention for busy accounts, and not the faults.
- Some lookups waited for minutes throughout, and a tenth to a quarter were not made. We have not found out at which gateways.
- **After the two members returned,** the fleet's connections kept the three from calling each other. They had begun to agree on the log, but the third member then started a recovery without them,
  which ended the old generation and timed out. The zone's freeze, at 230 s, fell into that. A second recovery succeeded at 274 s.

The load was then started afresh, before all ranges had reported again. Its p99 was 954 ms with no fault. **A zone without the leader was frozen for 40 s,** and the p99 rose to 2.5 s at once:
the leader kept losing touch with its one remaining follower. Timestamps collapsed when the zone returned, and had not settled 160 s later. A node that was killed meanwhile was not repaired.

### What the third run left open

- Nothing protects the members' own packets where the queue is ahead of their sockets. Every gateway still has a session with every member, and retries, hedges and lookups go there in any stall.
  Where relays suffice, gateways should probably leave the members alone altogether.
- An unattended recovery should not begin while all members are heard, and one that has ended the old generation should be repeated at once.
- A member takes 24 to 33 s to load 4 million routes under load. Each election and each floor's term makes all ranges report again.
- Not reached: a clean loss of the leader's zone, the repair of a node and of a rack, the faults of clocks and disks, a fleet's restart by itself, and 2+2+1.

## The fourth run

The question: do the shield round the members, their patient links and the cheaper reports carry the whole target through the loss of a zone, and of two members?
A model of the links on one machine says that they do, but it has a tenth of the gateways and no storage nodes. The machines are as in the third run.

**Timestamps held. Lookups, transfers and repair did not.** No answer was wrong, in 448 million timestamps and 15,927 transfers. The build was that of "journal: ask the question of the fourth run on real machines",
with the gateways of "client: bound a large fleet that has fallen back on the members". A first attempt started its load too late, so its faults hit an idle cluster.
The planner was therefore still moving leaders back, some 20,000 at a time, when this one began. The bank asked for 60 transfers a second.

| from, s | fault | p50, ms | p99, ms | stall, s | routes a second, of 10,000 | longest gap of one teller, s |
|---|---|---|---|---|---|---|
| 0 | none | 16 | 47 | 0.2 | 8,700 | 1.0 |
| 19 | The leader's zone is cut off. | 27 to 31 | 81 to 94 | 0.6 | 3,500 to 8,800 | **17** |
| 59 | It returns. | 23 | 87 to 93 | 0.3 | 2,400 to 5,200 | **38** |
| 109 | Two members lose power for 11 s. | | | 18 | 5,400 | 20 |
| 140 | none | 22 to 28 | 80 to 92 | 0.3 | 4,700 to 6,500 | 5.5 |
| 189 | The whole fleet restarts. | 72 | 4,653 | 12 | 1,600 | 7.0 |

- Timestamps flowed again about 2 s after the two members had started. The rest of that stall is backlog.
- The last gateways had not finished their restart 40 s later.
- The lookups' backlog grew for the whole run, to three minutes. The probe got no route for 49 s after the zone's return. The cause is [racing-relays](../bugs/racing-relays.md).
- After the zone's return the storage machines were at 95 to 98% of their processors.

In a second load, a storage node was killed. **Its repair ran at a tenth of the budget's 4 GB/s.** We first suspected the copies' rates, since it sped up when we raised the budgets.
But we had stopped the gateways in the same second, and the leader's gate had been refusing calls. With no gateways and a dead rack, repair ran at 2 GB/s, whatever the budget: 200 copies of about 1.6 s each.

## The fifth run

The question: with the relays' probes bounded, do lookups and repair keep up, and does the target hold through the remaining faults of the plan? No model on one machine had shown those probes.

The build was that of "check: add large fleets, bad links, digests, lost commits and contention". **Lookups and repair kept up.** No answer was wrong, in 500 million timestamps and 17,440 transfers.

| from, s | fault | p50, ms | p99, ms | stall, s | the bank's p99, s | longest gap of one teller, s |
|---|---|---|---|---|---|---|
| 0 | none | 15 | 50 | 0.21 | 0.66 | 1.0 |
| 19 | A storage node dies, and is repaired. | 15 to 17 | 45 to 57 | 0.31 | 0.6, and 1.2 to 1.4 near the end | 2.4 |
| 179 | Half of the relays lose power for 15 s. | 19 | 85 | 2.0 | 0.84 | 2.1 |
| 210 | A rack of 24 nodes dies. | 17 | 51 | 0.26 | 1.9 | 3.1 |

- The node's 23,811 ranges were repaired in 140 s, where the budget allows 95 s. That is 1.47 times the least, and the aim is 1.3.
- The run ended 23 s into the rack's repair, which was then at a third of the budget. The budget alone would make it last 38 minutes.
- All 10,000 lookups a second were answered, but with a p99 of 1.5 to 2.3 s: [full-frames-skip-relays](../bugs/full-frames-skip-relays.md).

## The sixth run: 2+2+1

The question: does the whole fleet ride out the loss of a near site, when that takes half of the relays, and every quorum check must then cross 30 ms?
That depends on the gateways' number and not on the ranges', so this run has 240 storage nodes and 480,000 ranges of five replicas, on 120 machines.

The build was that of "journal: count the check's last runs". **Timestamps held, and transfers did not.** No answer was wrong, in 200 million timestamps and 2,301 transfers.

| from, s | fault | p50, ms | p99, ms | stall, s | lookups' p99, s | longest gap of one teller, s |
|---|---|---|---|---|---|---|
| 0 | none | 18 | 65 | 0.23 | 0.13 | 2.5 |
| 18 | East, which has the leaders, is cut off. | 56 to 64 | 129 to 140 | 0.50 | 0.69 | **56** |
| 58 | It returns. | 25 to 27 | 100 to 167 | 0.73 | 0.83, then 7.5 | **40** |

We set the rule only after the nodes had started, so the default rule had begun to remove replicas, and their repair was still going on. The bank was 25 s behind before the fault.

## The seventh run: the released code

The question was the second one again, on the machines of the third run and the code of "store: name a leftover that waits, and answer a node as it returns".

**Its timestamps were not checked.** One gateway machine had not finished its file when the merge began, and the cluster was given back before we saw that error.
The bank's 16,734 transfers and 199 snapshots were right, and at the end all ranges were served, with no command.

| fault | longest time without a route, s | longest gap of one teller, s |
|---|---|---|
| None, but the fleet has just connected. | 0.1 | 14 |
| The leader loses power. | 1.0 | 1.3 |
| It is frozen for 5 s. | 0.7 | 2.2 |
| The relays cannot reach it. | 0.9 | 3.2 |
| Its clock steps by an hour, and back. | 0.3 | 1.6 |
| Its link gains 20 ms. | 0.3 | 3.3 |
| Its zone is cut off for 40 s. | 0.5 | **14** |
| The zone returns. | **14** | **20** |
| Two members lose power for 11 s. | 14 | 18 |
| The leader returns with an empty disk. | **25** | 2.1 |
| The fleet restarts. | 1.4 | 3.8 |

## The eighth run: the same code, checked

A short run on as many machines repeated the loss of the leader's zone. No answer was wrong, in 160 million timestamps and 3,274 transfers.

| fault | p50, ms | p99, ms | stall, s | lookups' p99, s | longest gap of one teller, s | the bank's p99, s |
|---|---|---|---|---|---|---|
| none | 13 | 50 | 0.20 | 0.32 | 0.8 | 0.2 |
| The zone is cut off for 30 s. | 20 | 59 | 0.40 | 0.75 | **7.6** | 15 |
| It returns. | 19 | 68 | 0.19 | 5.9 | **9.9** | 37 |

## What is open

- Transfers miss the 3 s that are allowed when a zone goes or returns. The fourth run's storage machines were saturated, at half a core for each node.
- A fleet's start is not paced, since new gateways do not yet know its size.
- Never run at this size: a rack's repair to its end, old and cloned disks, and a split that leaves gateways with the old leader.
