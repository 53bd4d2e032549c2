# The full-size run

One continuous run of 15 minutes, on `f369e76`, to a schedule that was committed beforehand (`b6b24ed`) and kept. **No check found a
violation. Both repairs missed 1.25 times their bound**, and because the rack's was late, the disks that were wiped on schedule
left **156 ranges without a majority** until the rack came back.

| | |
|---|---|
| Machines | **104 VMs**: 3 members of 8 cores, 20 for gateways of 4, 80 for storage of 3, and one of 8 for the probe and the bank. The network is tunnelled, with a round trip of 2 ms, and the tunnels use the VMs' own cores. Processors differ by up to a factor of two. |
| Processes | 3 members, 20 relays, **320 storage nodes** in 16 racks, and 20 load generators that hold 2,500 gateways, each with its own client. Plaintext. |
| Real data | 640,000 ranges, each with three replicas on disk. They are empty, but for the bank's 2,000 accounts. |
| Simulated bytes | 61 TB declared, 184 TB with replicas. Copies are paced and charged at the declared size, so **no link or disk carried those bytes**. |
| Load | 1.5M timestamps a second, and 200 transfers a second on skewed accounts, with an audit after every 0.5 s pause. |
| Settings | `repair_wait=10s` and `rack_wait=20s`. Default budgets until 470 s; then 20 times the rates, and 4 times the bytes in flight of a rack and the cluster, so that a rack's repair takes minutes. |

```
deploy/machine.sh member   SELF a,b,c DIR
COPY_BYTES_PER_S=2000000000 deploy/machine.sh stores SELF a,b,c DIR 320/16/640000 0 16 32 48
deploy/machine.sh gateways SELF a,b,c g1,...,g20 125 75000 START-AT 900s
meridian bench probe --start-at START-AT --duration 900s --phases-at 59s,62s,... --rate 200 --workers 16 --accounts 2000 --seed 1
meridian bench merge *.ticks --phases-at 59s,62s,...
```

The last two print the figures below. Faults came from outside the VMs, or by `kill` and `date -s`.

## By phase

Each phase is cut a second before its fault. *Routes* is the longest time in which no member gave one. *Scheduling* is the longest until a
leader had decided something or had a whole view, and then until the view was whole, so that balancing may go on. The probe cannot see
gaps under 0.07 and 0.3 s. Copy rates are peaks in declared GB/s: what storage nodes received over 5 s, and what the planner had
reserved. CPU is in cores, mean and peak, and includes answering the probe.

| at, s | phase | p99, ms | worst stall, ms | routes, s | scheduling; whole, s | repair (bound), s | copied, reserved (budget) | bank's p99, ms | leader's CPU | MB |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 | quiet peak | 9.5 | 89 | | | | 0.1, 0.2 (4) | 165 | 0.78, 1.3 | 513 |
| 60 | the leader loses power, and boots again | 115 | 149 | 0.21 | 3.0; 9.5 with the next | | 0 | 999 | 1.19, 2.2 | 527 |
| 63 | its successor is frozen for 5 s in the flood | 23 | 151 | **4.75** | 5.3 | | 0 | 3,310 | 1.26, 2.1 | 587 |
| 95 | a handover, and that leader is frozen in the flood | 64 | 166 | 0.19 | 7.8; 7.8 | | 0 | 179 | 1.40, 2.1 | 601 |
| 125 | a handover | 42 | 165 | 0.16 | 5.3; 5.3 | | 0 | 187 | 0.90, 1.9 | 573 |
| 145 | partition for 10 s: 1,875 gateways with the majority | 15 | 427 | 0.16 | 4.2; 5.9 | | 0 | 3,424 | 1.33, 2.4 | 578 |
| | 625 gateways with the old leader | 9,896 | 10,381 | 10.6 | | | | | | |
| 180 | two members lose power for 10 s | 9,306 | 9,759 | **14.3** | 14.8; 14.8 | | 0, 0.1 (4) | 14,615 | 0.97, 1.9 | 552 |
| 215 | two members' clocks and a rack's step by an hour; one ahead leads, then one behind | 10.7 | 132 | 0.11 | 0.9; 4.2 | | 0.2, 0.2 (4) | 922 | 1.17, 2.0 | 561 |
| 250 | a storage node dies: 6,000 replicas | 7.8 | 100 | | | **222 (144)** | 3.96, 3.97 (4) | 135 | 1.13, 1.7 | 561 |
| 470 | the budgets are raised | 8.7 | 63 | | | | 0 | 132 | 0.95, 1.4 | 518 |
| 495 | a rack dies: 120,331 replicas | 13 | 94 | 0.20 | | **348 (143)** | 52, 78 (80) | 1,425 | 1.22, 1.8 | 549 |
| 555 | the leader loses power during that repair | 23 | 144 | 0.17 | 0.8; 20 | | 44, 64 (80) | 758 | 1.11, 2.0 | 570 |
| 580 | the repair goes on | 15 | 88 | | | | 52, 75 (80) | 187 | 1.05, 1.5 | 574 |
| 735 | a handover; at 755 that leader returns with an empty disk | 19 | 145 | 0.20 | 0.4; 46 over both | | 47, 80 (80) | 397 | 1.12, 2.0 | 607 |
| 785 | the next leader returns with its disk of 61 s | 38 | 157 | 0.20 | 0.4; 18 | | 36, 80 (80) | 500 | 1.17, 1.9 | 582 |
| 810 | a storage node returns empty; at 820 another with its disk of 0 s | 12 | 100 | | | with the rack's | 54, 75 (80) | 145 | 1.13, 1.7 | 576 |

A bound is the bytes over the cluster's budget, from the wait's end. The probe takes the highest budget that it saw, and so printed 7 s for the node, whose
last three ranges outlasted the raise. The rack's 348 s end with the two wiped nodes' 12,000 replicas, which its bound leaves out. The handover
planned for 475 s named the member that already led. The bank's median was 25 to 33 ms in every phase but two: the 3 s after the first power loss, and the
lost majority, whose backlog it worked off at 340 a second.

| promise | what was checked | found |
|---|---|---|
| P1 | 1,349,981,713 answers for repeats and order; order also without clocks, by 16,877,658 timestamps passed between machines | 0 violations, 0 errors |
| P2 | answers to the cut-off gateways, and routes to a second probe beside them; routes with two members down | none |
| P3, P4 | 180,740 transfers through stock `txnkv`, 1,381 snapshots, and the final balances | 0 violations |
| P4 | ranges without a majority, four times a second | none until 810 s; then 156, by the wipes and not by a move |
| P5 | 513,752 commands, by the nodes that received them, for a range that had not reported to their sender; 131 looks at a partial view, for balancing | 0 and 0 |
| P6 | copied and reserved rates; the bank's p99 in the two steady stretches of repair | within the budgets; 135 and 187 ms, against 165 at the start and 132 at its calmest |
| P7 | all four disks were taken as after a reboot. Both members caught up within 0.3 s; the old storage disk was exposed by a peer and set aside | the checks above stayed at 0 |

The check of P5 is weaker than the simulator's: a report that is still on its way passes for one received, a node that dies takes up to 5 s of counts with it, and
the view's wholeness is the leader's own count. It does fail a leader without its two gates (`TestALeaderThatTrustsAStaleViewIsCaught`).

## What missed

**A rack's repair took 2.4 times its bound, and ran into the next faults.** The schedule gave it twice the bound. At 810 s some 16,000 ranges were
still short, and 156 of them had a second replica on one of the two wiped disks. No promise covers two losses of three, but a repair on time would
have avoided them. They stayed down to the end of the load, and held none of the bank's keys. The rack was then started again, which was not in the schedule, and within 18 s
every range served and had all its replicas. The time went three ways:

- At its best the repair copied 45 to 52 GB/s with 74 reserved. A copy lasts half a second at these budgets, so its rate is still idle for about a third of a second, in spite of
  [the changes meant to end that](budgets.md#between-a-copys-end-and-the-next-ones-start). Where was not found. At the default budgets 3.9 of 3.9 were used.
- Four changes of leader fell within it. After each it copied about 20 GB/s until the view was whole, for 20 s and more.
- For about 50 s the pace held it back, as the nodes' latency rose.

A rack at the default budgets has been shown only in the simulator.

**A node's repair took 1.5 times its bound**, and longer than the 202 s of the run before. Its [few sources](budgets.md#few-sources) allow no less than 170 s, and all but 15 ranges were done
after 186. The last three were copying at 2.3 MB/s each, about the least that a throttled node is given, and a copy keeps its rate to the end.

**Routes stood still for 4 to 5 s more than timestamps, twice.** Both times the new leader had to count on a member that had just rebooted, whose routes are no evidence until
it has gathered them again (`mirror/gather.go`): once with the third member frozen, and once after the majority's return, where the run before took 0.4 s without that care. The bank waited too.

## What earlier runs taught

Two earlier runs, on `d40a33e` and `8097b39`, found no violation either. They were weaker: the bank ran at 50 a second, P5 was not checked, and in the second the disk faults
were [moved while it ran](replaced-tests.md). Its node took 202 s and its rack 410, with one failover.

**A relay that went by its host name was not known as a gateway's own**, so gateways used relays on other machines. `34808e7` took the quiet p99 from 27 to 12.7 ms.

**The p99 then rose to over 20 ms and never came back.** It was blamed on the first fault, but the record showed it climbing before. A rehearsal on 15 VMs counted each relay's
timestamps: they served from 35,000 to 145,000 a second, of 75,000 each. A gateway that had once been answered by a spare door turned home every second, but it nearly always had a question
out, whose answer took it away again. The first guess was that gateways leave too readily, and a second try at the local relay was built. It delayed the drift, and one failover brought it back. Now only
the answer to a retry counts (`client/doors.go`), and with that the second try gained nothing and was dropped. In this run each relay served 74,000 to 79,000 in every minute from 240 s on.

**A repair had a tail of minutes**, since only a range's leader sends and a few nodes led most of the dead one's. The simulator's free placement had hidden it. Leaders now share their queues.

**A link stayed down** for 40 s after a partition, and the planner copied 770 replicas of nodes that were well. Now a node whose ranges' leaders still hear it is waited for ten times as long
(`planner/testdata/unreachable`). The 40 s were not our backoff: after 4 to 45 s of dropped packets in a network namespace, heartbeats were back within 1.4 s. The tunnels remain the suspect,
and this run showed no such repair.

**The bank at 200 a second had collapsed in a rehearsal**, and fell behind in the later one too, at about 140. There the whole bank fell on six storage machines of 2 cores, and the one that was watched was
full. Slow transfers hold their locks longer, and a third as many conflicted as committed. On 80 machines a tenth did, and it kept up.

## On one machine

The whole size fits, but is short of cores. At f369e76, `dev --stores 320 --racks 16 --ranges 640000` was healthy in 12 s. Its 323 processes had 15 cores of
the Xeon and under 18 GB; 2,500 gateways at 1.5M/s had another 15, and the probe and the bank two. One run of 170 s, at the default budgets:

| at, s | phase | p99, ms | worst stall, ms | routes, s |
|---|---|---|---|---|
| 0 | quiet peak | 35 | 100 | 0.4 |
| 20 | the leader is killed | 455 | **981** | 1.2 |
| 40 | the leader is frozen for 5 s | 252 | **650** | 3.4 |
| 60 | two members are dead for 4 s | 4,653 | 5,053 | 16 |
| 85 | a storage node dies | 36 | 105 | 0.3 |
| 129 | its rack dies; at 155 the leader is killed | 88 | 521 | 0.9 |

There was no violation in 255 million timestamps, 22,148 transfers and 18,133 commands. But the stalls are several times those with cores to spare,
the bank managed only 130 of its 200 a second and fell a minute behind, and repair ran at 0.3 to 0.8 GB/s of 4 and did not finish.
There were no partitions, clock steps or wiped disks.

## At 1,000 nodes and 10,000 gateways

This is reasoning from the figures above. In order:

1. **The members' network, from relays.** Each relay polls all three for every batch, and 80 relays are four times the messages. The roster holds 100 at most.
2. **The flood.** The view is whole 4 to 8 s after a failover, and about 20 s during a rack's repair, which slows to under half meanwhile. 2 million ranges are three times that, and about 1.1 GB.
   So too for the 4 s that routes wait after a reboot.
3. **Repair.** One goroutine plans it under the view's lock, and each copy's target is a search of all nodes. About 700 copies a second was the most seen.
4. **Links between storage nodes.** Repairs choose freely, so a node's 144 partners grow towards all 999, each pinged every second.
