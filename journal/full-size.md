# The full-size run

Two continuous runs, of 18 and 17 minutes. The table is the second, on `8097b39`. **No check found a violation. Every
repair missed 1.25 times its bound**, and the p99 rose after the first fault and did not come back. Later commits, among them the joint
replacement of a voter (`b605b8e`), were not run at this size.

| | |
|---|---|
| Machines | **104 VMs**: 3 members of 8 cores, 20 for gateways of 4, 80 for storage of 3, one for the bank and the probes. The network is tunnelled, with a round trip of 2 ms, and the tunnels use the VMs' own cores. Processors differ by up to a factor of two. |
| Processes | 3 members, 20 relays, **320 storage nodes** in 16 racks, and 20 load generators that hold 2,500 gateways, each with its own client. Plaintext. |
| Real data | 640,000 ranges, each with three replicas on disk. They are empty, but for the bank's 2,000 accounts. |
| Simulated bytes | 61 TB declared, 184 TB with replicas. Copies are paced and charged at the declared size, so **no link or disk carried those bytes**. |
| Load | 1.5M timestamps a second, and 50 transfers a second on skewed accounts, with an audit after every 0.5 s pause. |
| Settings | `repair_wait=10s` and `rack_wait=20s`. Default budgets until 548 s; then 20 times the rates, and 4 times the bytes in flight of a rack and the cluster, so that a rack fits. |

```
deploy/machine.sh member   SELF a,b,c DIR
COPY_BYTES_PER_S=2000000000 deploy/machine.sh stores SELF a,b,c DIR 320/16/640000 0 16 32 48
deploy/machine.sh gateways SELF a,b,c g1,...,g20 125 75000 START-AT 1020s
meridian bench bank --rate 50 --workers 16 --accounts 2000 --seed 1 --duration 1025s --json
meridian bench merge *.ticks --phases-at 71s,73s,106s,...
```

From empty disks the cluster was healthy in 6 s. Faults came from outside the VMs, or by `kill` and `date -s`. A throwaway
script, not kept here, polled each member for a route every 50 ms, the planner every 250 ms, and `/metrics` every 2 to 5 s.

## The next run's schedule

Fixed before the run, in seconds. The bank runs at 200 transfers a second, with 16 workers on 2,000 accounts.

| | |
|---|---|
| 60, 63 | the leader loses power and boots again; its successor is frozen for 5 s |
| 95, 96.5 | a handover, and the new leader is frozen for 5 s with both others up |
| 125, 145 | a handover; the leader and 625 gateways are cut off for 10 s |
| 180 | two members, the leader among them, lose power for 10 s |
| 215 to 237 | one member's clock and a rack's go an hour ahead, another member's an hour back, and each of the two is handed the lead |
| 250 | a storage node dies |
| 470, 475, 495, 555 | the budgets are raised; a handover; a rack dies; the leader loses power |
| 735, 755, 785 | a handover; the leader returns with an empty disk; another member with its disk of 61 s |
| 810, 820, 900 | a storage node returns empty; another of its rack with its disk of 0 s; the end |

## By phase

*Routes* is the longest gap between answers. *Scheduling* is the time until the view was whole, so that balancing may go on.
The bank's figure is the p99 of a second: the median second, and the worst. Copy rates are in declared GB/s: the most that was
reserved, and the most that storage nodes gained in 20 s. CPU is in cores, mean and peak, and includes answering the probes.

| from | phase | p99, ms | worst stall, ms | routes, s | scheduling, s | repair (bound), s | copies (budget) | bank, ms | leader's CPU | MB |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 s | quiet peak | 12.7 | 76 | | | | 0 | 55, 161 | 0.65, 0.9 | 504 |
| 71 | the leader loses power (2 s) | 132 | 161 | 0.17 | see below | | 0 | with the next | | |
| 73 | its successor is frozen for 5 s in the flood: no majority | 4,817 | 5,235 | 5.2 | 4.3 after the thaw | | 0 | 43, 6,128 | 0.83, 1.8 | 576 |
| 106 | a new leader is frozen in the flood, with both others up | 71 | 164 | 0.19 | 6.7 | | 0 | 44, 211 | 0.86, 2.1 | 580 |
| 146 | partition for 10 s: 1,875 gateways with the majority | 45 | 408 | 0.21 | 6.5 | | 0 | 46, 1,171 | 0.84, 1.8 | 580 |
| | 625 gateways with the old leader | 9,896 | 10,520 | | | | | | | |
| 181 | two members lose power for 10 s | 10,027 | 10,602 | 10.4 | see "A link stayed down" | | 3.8, 2.1 (4) | 58, 10,945 | 0.85, 1.7 | 533 |
| 221 | clocks step by an hour both ways, a handover, and back | 29 | 147 | 0.12 | 4.3 | | 4.0, 2.9 (4) | 60, 260 | 0.84, 1.8 | 551 |
| 261 | a storage node dies: 6,006 replicas | 24 | 238 | | | **202 (144)** | 4.0, 4.2 (4) | 54, 354 | 0.75, 1.1 | 506 |
| 562 | a rack dies: 120,337 replicas | 21 | 86 | | | **410 (144)** | 79.6, 23 (80) | 68, 3,572 | 0.84, 1.3 | 554 |
| 627 | the leader loses power during that repair | 23 | 165 | 0.18 | first copy 0.7, whole 15 | | 63.9, 24 (80) | 77, 1,401 | 0.96, 1.6 | 565 |
| 650 | the repair goes on | 22 | 221 | | | | 78.5, 39 (80) | 71, 245 | 0.97, 1.5 | 567 |
| 900 | a follower returns empty, then one with an old disk | 20 | 269 | | | current within 1 | 77.9, 26 (80) | 74, 326 | 0.98, 1.2 | 561 |
| 970 | a storage node returns empty, and one with an old disk | 21 | 152 | | | **43 (15)** | 79.0, 20 (80) | 66, 3,178 | 0.81, 1.1 | 557 |

Two planned handovers, at 132 and 549 s, stalled for 130 and 124 ms. A bound is the bytes over the cluster's budget, from the
wait's end. Gains are counted when a copy ends, and copies of 10 s end in waves, which is how 4.2 can show under a budget of 4;
the reserved rate never passed it by over 2%, the check's margin. The last repair ended 19 s after the load. The disk phases were moved
during the run, since the rack was late: the members' onto followers, and the storage nodes' to after the repair, where a wiped disk is not a range's second loss.

| promise | what was checked | found |
|---|---|---|
| P1 | 1,529,967,170 answers for repeats and order; order also without clocks, by 17,946,359 timestamps passed between machines | 0 violations, 0 errors |
| P2 | answers to the cut-off gateways, and routes from the cut-off leader; routes with two members down | none |
| P3, P4 | 51,249 transfers through stock `txnkv`, 1,548 snapshots, and the final balances | 0 violations |
| P4 | ranges without a majority | none, but for a false count of 16,150 for 2 s by the thawed leader, which held still |
| P5 | not checked here: nothing outside can see what a move rested on. The simulator checks it | |
| P6 | the budgets, and the bank's median second during repair against quiet | held; 1.0 times for a node, 1.3 for a rack |
| P7 | all four disks were taken after a reboot; the old storage disk was exposed by a peer and set aside | the checks above stayed at 0 |

## What broke

The first run, on `d40a33e`, also had no violation (the record of one gateway machine in 20 was lost).

**A relay that went by its host name was not known as a gateway's own.** The client compared addresses only, so gateways
used relays on other machines. Fixed in `34808e7`: the quiet p99 went from 27 to 12.7 ms, which is half, and not the third that the
commit says. It is still twice what 33 VMs gave ([fast lane](fast-lane.md)), and stayed at 20 to 24 ms for the rest of the run. The busiest gateway machines' cores
were full; the cause of the rise was not found.

**A repair had a tail of minutes.** Only a range's leader sends. A dead node's ranges were led from about 67 nodes, five of them with
far more than their share. After 270 s, 358 ranges were left, going at two a second. The simulator's free placement
had hidden this. Now a leader with a long queue hands ranges to an idle replica (`bc21ccd`), and the node took 202 s at the default budgets: within
five minutes, but 1.4 times the bound. Simulated with `--copysets 24`, it went from 763 to 487 s; `dead-node` from 1.12 to 1.15 times its bound.

**Not mended: a rack takes 2.8 times its bound** at 20 times the budgets. A copy then lasts half a second, and its commands and
reports nearly as long: the first run gained at most 56 GB/s with 80 reserved. The second also had the pacing of `5ffd684`, which slows all nodes when
their p99 rises, and often reserved only 20 to 40. A rack at the default budgets has been shown only in the simulator.

**A link stayed down.** After the partition healed, one storage machine (four in the first run) could not dial the member that led next,
for 40 s. Its nodes were well, and their ranges' leaders knew it, but the planner believes the worse of the two and copied
some 770 replicas. The default wait would have hidden it. A storage node cannot report through a follower.
Since then, a node whose ranges' leaders still hear it is waited for ten times as long (`planner/testdata/unreachable`). Only our nodes'
word counts for that: TiKV names a peer as down only after minutes. The 40 s were not our backoff or keepalive. With all of one node's
TCP packets dropped in a network namespace for 4, 7, 10, 14, 20, 30 and 45 s, once each, its heartbeats were back 0.3 to 1.4 s after the
healing. That leaves the tunnels between the VMs as the suspect, unproven.

**The bank was first set too high.** In a rehearsal on 10 VMs, 200 transfers a second had a p99 of 1.5 s before any fault, and never caught up after one,
with more conflicts than commits. The rate was lowered before the first full run.

## On one machine

A quarter of the size, once, for 20 s and without faults: `dev --stores 80 --racks 16 --ranges 160000`, 625 gateways at 375,000 a second, and the
bank. No violation, and a p99 of 191 ms, on 32 cores with a load average of 160 from other work. 320 idle nodes have started
there, and twice [have not](sleeping-ranges.md).

## At 1,000 nodes and 10,000 gateways

This is reasoning from the figures above. In order:

1. **The members' network, from relays.** Each relay polls all three for every batch, and 80 relays are four times the messages. The roster holds 100 at most.
2. **The flood.** The view is whole 4 to 7 s after a failover, and 15 s during a rack's repair; 2 million ranges are three times that, and about 1.1 GB.
3. **Repair.** One goroutine plans it under the view's lock, and each copy's target is a search of all nodes. 580 copies a second was the most seen.
4. **Links between storage nodes.** Repairs choose freely, so a node's 144 partners grow towards all 999, each pinged every second.
