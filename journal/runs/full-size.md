# The full-size run

This is the only run at full size, and it is of the previous version. It was one continuous run of
15 minutes on `f369e76`, to a schedule that was committed beforehand (`b6b24ed`) and kept. **No
check found a violation, but both repairs missed their target** of 1.25 times their bound, the least
time that the budgets allow. Because the rack's repair was late, the disks that were wiped on
schedule left **156 ranges without a majority** until the rack came back.

[The takeover](../takeover.md), [route sync](../route-sync.md) and [the new
throttle](../throttle.md) were built in answer to these misses.

| condition | value |
|---|---|
| Machines | **104 VMs**: 3 members with 8 cores each, 20 for gateways with 4 cores, 80 for storage with 3 cores, and one with 8 cores for the probe, which watches routes and repairs, and the bank. The network is tunnelled, with a round trip of 2 ms, and the tunnels use the VMs' own cores. Processors differ by up to a factor of two. |
| Processes | 3 members, 20 relays, **320 storage nodes** in 16 racks, and 20 load generators that hold 2,500 gateways, each with its own client. There was no TLS. |
| Real data | 640,000 ranges, each with three replicas on disk. They are empty, but for the bank's 2,000 accounts. |
| Simulated bytes | 61 TB declared, 184 TB with replicas. Copies are paced and charged at the declared size, so **no link or disk carried those bytes**. |
| Load | 1.5 million timestamps a second, and 200 transfers a second on skewed accounts, with an audit after every 0.5 s pause. |
| Settings | `repair_wait=10s` and `rack_wait=20s`. Default budgets until 470 s; then 20 times the rates, and 4 times the bytes in flight of a rack and the cluster, so that a rack's repair takes minutes. |

```
deploy/machine.sh member   SELF a,b,c DIR
COPY_BYTES_PER_S=2000000000 deploy/machine.sh stores SELF a,b,c DIR 320/16/640000 0 16 32 48
deploy/machine.sh gateways SELF a,b,c g1,...,g20 125 75000 START-AT 900s
meridian bench probe --start-at START-AT --duration 900s --phases-at 59s,62s,... --rate 200 --workers 16 --accounts 2000 --seed 1
meridian bench merge *.ticks --phases-at 59s,62s,...
```

The last two commands print the figures below. Faults came from outside the VMs, or by `kill` and
`date -s`.

## By phase

Each phase begins a second before its fault. A *flood* is the time in which all ranges report to a
new leader. The columns are:

- *Routes*: the longest time in which no member gave out a route. The probe cannot see a gap under
  0.07 s.
- *Planning*: the longest time until a leader had made a decision or had a complete range map. The
  probe cannot see a gap under 0.3 s.
- *Map complete*: the longest time until the range map was complete, so that balancing could go on.
- *Copied* and *reserved*: the peak rate that storage nodes received over 5 s, and the peak that the
  planner had reserved, in declared bytes.
- *The leader's CPU* includes answering the probe.

| start, s | phase | p99 wait, ms | stall, ms | routes, s | planning, s | map complete, s |
|---|---|---|---|---|---|---|
| 0 | The peak load, with no fault. | 9.5 | 89 | | | |
| 60 | The leader loses power, and boots again. | 115 | 149 | 0.21 | 3.0 | 9.5, with the next phase |
| 63 | Its successor is frozen for 5 s during the flood. | 23 | 151 | **4.75** | 5.3 | |
| 95 | A handover, and the new leader is frozen during the flood. | 64 | 166 | 0.19 | 7.8 | 7.8 |
| 125 | A handover. | 42 | 165 | 0.16 | 5.3 | 5.3 |
| 145 | A partition for 10 s: the 1,875 gateways on the majority's side. | 15 | 427 | 0.16 | 4.2 | 5.9 |
| | The 625 gateways on the old leader's side. | 9,896 | 10,381 | 10.6 | | |
| 180 | Two members lose power for 10 s. | 9,306 | 9,759 | **14.3** | 14.8 | 14.8 |
| 215 | The clocks of two members and of a rack step by an hour. A member that is ahead leads, and then one that is behind. | 10.7 | 132 | 0.11 | 0.9 | 4.2 |
| 250 | A storage node with 6,000 replicas dies. | 7.8 | 100 | | | |
| 470 | The budgets are raised. | 8.7 | 63 | | | |
| 495 | A rack with 120,331 replicas dies. | 13 | 94 | 0.20 | | |
| 555 | The leader loses power during that repair. | 23 | 144 | 0.17 | 0.8 | 20 |
| 580 | The repair goes on. | 15 | 88 | | | |
| 735 | A handover. At 755 s that leader returns with an empty disk. | 19 | 145 | 0.20 | 0.4 | 46, over both |
| 785 | The next leader returns with its disk as it was at 61 s. | 38 | 157 | 0.20 | 0.4 | 18 |
| 810 | A storage node returns empty. At 820 s another returns with its disk as it was at 0 s. | 12 | 100 | | | |

| phase that starts at, s | copied, GB/s | reserved, GB/s | budget, GB/s | the bank's p99, ms | the leader's mean CPU, cores | its peak CPU, cores | its memory, MB |
|---|---|---|---|---|---|---|---|
| 0 | 0.1 | 0.2 | 4 | 165 | 0.78 | 1.3 | 513 |
| 60 | 0 | | | 999 | 1.19 | 2.2 | 527 |
| 63 | 0 | | | 3,310 | 1.26 | 2.1 | 587 |
| 95 | 0 | | | 179 | 1.40 | 2.1 | 601 |
| 125 | 0 | | | 187 | 0.90 | 1.9 | 573 |
| 145 | 0 | | | 3,424 | 1.33 | 2.4 | 578 |
| 180 | 0 | 0.1 | 4 | 14,615 | 0.97 | 1.9 | 552 |
| 215 | 0.2 | 0.2 | 4 | 922 | 1.17 | 2.0 | 561 |
| 250 | 3.96 | 3.97 | 4 | 135 | 1.13 | 1.7 | 561 |
| 470 | 0 | | | 132 | 0.95 | 1.4 | 518 |
| 495 | 52 | 78 | 80 | 1,425 | 1.22 | 1.8 | 549 |
| 555 | 44 | 64 | 80 | 758 | 1.11 | 2.0 | 570 |
| 580 | 52 | 75 | 80 | 187 | 1.05 | 1.5 | 574 |
| 735 | 47 | 80 | 80 | 397 | 1.12 | 2.0 | 607 |
| 785 | 36 | 80 | 80 | 500 | 1.17 | 1.9 | 582 |
| 810 | 54 | 75 | 80 | 145 | 1.13 | 1.7 | 576 |

| repair of | time, s | bound, s |
|---|---|---|
| the storage node | **222** | 144 |
| the rack, together with the two wiped nodes | **348** | 143 |

A bound is the lost bytes over the cluster's budget, counted from the end of the wait before repair.
The probe uses the highest budget that it saw. The node's last three ranges were still being copied
when the budgets were raised, so the probe wrongly printed a bound of 7 s for it. The rack's 348 s
include the 12,000 replicas of the two wiped nodes, which its bound leaves out.

A handover that was planned for 475 s did nothing, because it named the member that already led. The
bank's median was 25 to 33 ms in every phase but two. One was the 3 s after the first loss of power.
The other was the loss of the majority, whose backlog the bank worked off at 340 transfers a second.

| promise | what was checked | found |
|---|---|---|
| P1 | 1,349,981,713 answers for repeats and order; order also without clocks, by 16,877,658 timestamps passed between machines | 0 violations, 0 errors |
| P2 | answers to the cut-off gateways, and routes to a second probe beside them; routes with two members down | none |
| P3, P4 | 180,740 transfers through stock `txnkv`, 1,381 snapshots, and the final balances | 0 violations |
| P4 | ranges without a majority, four times a second | none until 810 s; then 156, by the wipes and not by a move |
| P5 | 513,752 commands, by the nodes that received them, for a range that had not reported to their sender; and 131 samples taken while the range map was incomplete, for moves to balance | 0 violations of the first kind, and 0 of the second |
| P6 | copied and reserved rates; the bank's p99 in the two steady stretches of repair | within the budgets; 135 and 187 ms, against 165 at the start and 132 at its calmest |
| P7 | All four old or empty disks came back as after a reboot, with no rollback marker. Both members had caught up within 0.3 s; the old storage disk was exposed by a peer and set aside | the checks above stayed at 0 |

This check of P5 is weaker than the simulator's, in three ways. A report that is still on its way
counts as received. A node that dies takes up to 5 s of its counts with it. And whether the range
map is complete is the leader's own word. The check does catch a leader whose two [freshness
gates](../freshness-gate.md) are edited out (`TestALeaderThatTrustsAStaleViewIsCaught`).

## What missed

**A rack's repair took 2.4 times its bound, and ran into the next faults.** The schedule gave it
twice the bound. At 810 s some 16,000 ranges were still short of a replica, and 156 of them had a
second replica on one of the two wiped disks. No promise covers two losses of three, but a repair on
time would have avoided them. They stayed down to the end of the load, and held none of the bank's
keys. The rack was then started again, which was not in the schedule, and within 18 s every range
served and had all its replicas. The time was lost in three ways:

- At its best the repair copied 45 to 52 GB/s with 74 GB/s reserved. A copy lasts half a second at
  these budgets, so its rate is still idle for about a third of a second, in spite of [the changes
  meant to end that](../budgets.md#between-a-copys-end-and-the-next-ones-start). We did not find
  where. At the default budgets, 3.9 GB/s were used of 3.9 reserved.
- Four changes of leader fell within it. After each it copied about 20 GB/s until the range map was
  complete, for 20 s and more.
- For about 50 s the throttle held it back, as the nodes' latency rose.

A rack at the default budgets has been shown only in the simulator.

**A node's repair took 1.5 times its bound**, and longer than the 202 s of the run before. Its [few
sources](../budgets.md#few-sources) allow no less than 170 s, and all but 15 ranges were done after
186 s. The last three were copying at 2.3 MB/s each, about the least that a throttled node is given,
and a copy keeps its rate to the end.

**Routes stood still for 4 to 5 s more than timestamps, twice.** Both times the new leader had to
count on a member that had just rebooted, whose routes [did not
count](../what-the-log-holds.md#a-member-that-has-lost-its-routes) until it had pulled them all
again. That happened once with the third member frozen, and once after the majority's return. The
run before, which lacked that rule, took 0.4 s there. The bank waited too.

## What earlier runs taught

Two earlier runs, on `d40a33e` and `8097b39`, found no violation either. They were weaker: the bank
ran at 50 a second, P5 was not checked, and in the second the disk faults were [moved while it
ran](../replaced-tests.md). In that second run, the node's repair took 202 s and the rack's 410 s,
with one failover.

**A gateway did not recognise the relay on its own machine if that relay announced a host name,** so
gateways used relays on other machines. `34808e7` took the p99 with no fault from 27 to 12.7 ms.

**The p99 then rose to over 20 ms and never came back.** It was blamed on the first fault, but the
record showed it climbing before. A rehearsal on 15 VMs counted each relay's timestamps: they served
from 35,000 to 145,000 a second, where each should have had 75,000. A gateway that had once been
answered by a spare frontend went back to its local relay every second. But it nearly always had a
batch in flight at the spare, and the answer to that moved it to the spare again.

Our first guess was that gateways leave too readily, so we built a second try at the local relay.
That only delayed the drift, and one failover brought it back. The fix was that only the answer to a
retry moves a gateway. With that, the second try gained nothing, and was dropped. In this run each
relay served 74,000 to 79,000 timestamps a second in every minute from 240 s on.

**A repair had a tail of minutes**, since only a range's leader sends and a few nodes led most of
the dead one's. The simulator's free placement had hidden it. A leader with a long queue now [hands
ranges to its partners](../budgets.md#few-sources).

**A link stayed down** for 40 s after a partition, and the planner copied 770 replicas of nodes that
were well. Now a node whose ranges' leaders still hear it is waited for ten times as long
(`planner/testdata/unreachable`). The 40 s were not due to our backoff: after 4 to 45 s of dropped
packets in a network namespace, heartbeats were back within 1.4 s. The tunnels remain the suspect,
and this run showed no such repair.

**The bank at 200 a second had collapsed in a rehearsal**, and fell behind in the later one too, at
about 140 a second. There the whole bank fell on six storage machines of 2 cores, and the one that
we watched had no CPU to spare. Slow transfers hold their locks longer, and a third as many
conflicted as committed. On 80 machines only a tenth conflicted, and the bank kept up.

## On one machine

The full size fits on one machine, but is short of cores there. At f369e76,
`dev --stores 320 --racks 16 --ranges 640000` was healthy in 12 s. Its 323 processes had 15 cores of
the Xeon and under 18 GB; 2,500 gateways at 1.5 million timestamps a second had another 15, and the
probe and the bank had two. This is one run of 170 s, at the default budgets:

| start, s | phase | p99 wait, ms | stall, ms | longest time without a route, s |
|---|---|---|---|---|
| 0 | quiet peak | 35 | 100 | 0.4 |
| 20 | the leader is killed | 455 | **981** | 1.2 |
| 40 | the leader is frozen for 5 s | 252 | **650** | 3.4 |
| 60 | two members are dead for 4 s | 4,653 | 5,053 | 16 |
| 85 | a storage node dies | 36 | 105 | 0.3 |
| 129 | its rack dies; at 155 the leader is killed | 88 | 521 | 0.9 |

There was no violation in 255 million timestamps, 22,148 transfers and 18,133 commands. But the
stalls are several times those with cores to spare, the bank managed only 130 of its 200 transfers a
second and fell a minute behind, and repair ran at 0.3 to 0.8 GB/s of a budget of 4 GB/s, and did
not finish. There were no partitions, clock steps or wiped disks.

## At 1,000 nodes and 10,000 gateways

This is reasoning from the figures above, and no measurement. We expected to meet these limits, in
this order:

1. **The members' network would fill with the relays' polls.** Each relay polls all three members
   for every batch, and 80 relays send four times the messages. The roster then held at most 100
   relays.
2. **The flood of reports would last longer.** The range map is complete 4 to 8 s after a failover.
   During a rack's repair that takes about 20 s, and the repair slows to under half its speed
   meanwhile. With 2 million ranges those times would triple, and the leader would need about
   1.1 GB. The 4 s that routes wait after a reboot would triple too.
3. **Planning repairs would be too slow.** One goroutine plans them under the range map's lock, and
   it searches all nodes for each copy's target. The most that we saw was about 700 copies a second.
4. **Storage nodes would have too many links.** Repairs choose their targets freely, so a node's 144
   partners grow towards all 999 others, and each is pinged every second.
