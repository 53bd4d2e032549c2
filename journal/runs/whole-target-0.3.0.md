# The whole target on real machines, for 0.3.0

**Summary.** Of five questions, only the power cut went to real machines, since the others' figures did not hold on one. 504 storage nodes with 4 million ranges returned from it with no operator
and no wrong answer. But that took over four minutes, because of [a bug](../bugs/walks-starve-registration.md) that twelve nodes had not shown. With its fix it takes one. All checks here are a model's.

## The questions

One machine cannot carry the target's gateways beside 500 real storage nodes. It has no real links, and a killed process there loses no unsynced write.
[The runs for 0.2.0](whole-target.md) left five questions.

| | question | 0.2.0 | must reach |
|---|---|---|---|
| 1 | Does a fleet's restart still fill the members' links? | a stall of 12 s, and unfinished after 40 s | all served in 10 s |
| 2 | Do lingering batches help where packets are the limit? | a p99 of 50 ms, with 48 relays | 25 ms, or the same with half the relays |
| 3 | The leader's zone is cut off, and returns. How long are the longest transfer and route? | 8 to 20 s; 14 s | 3 s each |
| 4 | Two members lose power. How soon after their start is the usual p99 back? | 7 s | 3 s |
| 5 | How long does a rack's repair take, to its end? Does the cluster return from a power cut of all machines? | never run | 1.3 times the bound; no operator |

A question goes to real machines only once its figures on one machine hold, and then to the smallest cluster that answers it. Every timestamp and balance is checked.

## The figures on one machine

| | figure | must reach | measured | so |
|---|---|---|---|---|
| 1 | [A fleet's start](../fleet-start.md) | 3 s | 4.8 to 6.5 s | not run |
| 2 | [The p99 at the peak](peak-with-linger-from-load.md) | 8 ms | 8.3 to 13 ms | not run |
| 3 | A zone's loss; its return | 1.5 s; 1 s | no set of three held, see below | not run |
| 4 | The usual p99 after two members were off | 2 s | 10 to 11.5 s | not run |
| 5 | A rack's repair, with ranges of 16 MB | 1.25 times the bound | 1.26 in the worst run of the best set | not run |
| 5 | A power cut of all servers | no operator | none needed, in three of three | run |

### A zone

This is `meridian-lab bench zone-loss`, with 24,000 replicas on each of 12 nodes. Each cell has the longest transfer of each run, in seconds. Every balance of every finished run was right.
The crowded machine had a load average of 190 to 310 on its 32 cores, and of 540 to 740 in the second set. The quiet VM ran three or four scenes side by side, on cores of their own.

| conditions | fault | loss | return |
|---|---|---|---|
| 8 crowded cores | cut off | 1.1, 1.2, 1.1, 1.3 | 0.6, 0.1, 0.2, 0.3 |
| | frozen | 1.1, 1.1, **2.7**, 1.1, 1.2 | 0.2, 0.2, **3.4**, 0.3, 0.2 |
| | killed | 0.2, 0.6, 0.5 | 0.4, 0.2, 0.1 |
| The same at a raised priority, and far more crowded | cut off | 1.2, 1.1, 1.3 | **1.4, 2.5, 6.3** |
| | frozen | 1.3, 1.2, 1.2 | **1.5**, 0.5, 0.4 |
| | killed | 0.8, **2.8**, 0.7 | 0.7, 0.8, 0.5 |
| A quiet VM, 10 cores each | cut off | **4.5, 1.8, 1.5** | **6.9, 4.1, 2.9** |
| | frozen | **2.9, 1.8**, 1.5 | **2.0, 3.6, 3.0** |
| | killed | **2.2, 2.3, 1.8** | **2.8, 1.9, 2.8** |
| Another, 8 cores each, with the data in memory | cut off | **2.3** | **6.2** |
| | frozen | **2.2** | **1.2** |
| | killed | **1.7** | **2.8** |

In two further rounds of the last set, the host withheld cores and no scene finished. **On the quiet VMs the median transfer took 270 to 630 ms with no fault, against 60 ms on the crowded machine. That is not explained.**
We guessed that the three clusters waited for their one disk, but data in memory changed nothing. A scene that has a quiet VM to itself was not run.

### Repair

This is the command of [copy-slots](../copy-slots.md#on-real-processes), under the same four conditions. The figures are times the bound of 18 s, and every balance was right.
Wherever the bank was seconds behind with no fault, its p99 during the repair says nothing.

| conditions | ranges | runs | the bank with no fault |
|---|---|---|---|
| 8 crowded cores | 16 MB | **1.26**, 1.13, 1.25 | kept up; the repair's p99 was **3.4**, 0.75 and 1.3 times that |
| The same at a raised priority, and far more crowded | 16 MB | **1.38**, 1.16, 1.15 | behind |
| A quiet VM, 10 cores each | 96 MB | 1.16, **1.26, 1.39** | a p99 of 3 s |
| | 16 MB | **1.62, 1.64, 1.54** | behind |
| | 4 MB | **2.95, 2.82, 2.62** | behind |
| Another, with the data in memory | 16 MB | **1.30** while the host withheld cores, and 1.25 | behind, and kept up |

### A power cut

Three members, six relays and 12 nodes of 24,000 replicas were killed, and started 5 s later as after a reboot. In three runs the longest transfer took 8.1 to 9.5 s, those 5 s included, and none failed.
`status` said HEALTHY 24 to 27 s after the start. No timestamp or balance was wrong.

## The machines

There were 79 VMs for 41 minutes, which is 208 core-hours. They had packets of 1,500 bytes, and were at least 2 ms apart. Each of three zones had a third of the first three rows.

| machines | cores each | what ran on each |
|---|---|---|
| 3 | 8 | a member |
| 63 | 4 | 8 of the 504 storage nodes, as one rack |
| 6 | 2 | a relay |
| 6 | 2 | 100 of the 600 gateways |
| 1 | 8 | `bench probe` with its bank, a second bank, and `status` every 4 s |

Everything used mutual TLS. There were 4 million ranges, and versions were kept for one minute. The gateways asked for 60,000 timestamps and 300 routes a second, since the question needs no whole fleet.
The second bank paid between any two ranges. Each of its transfers wrote a receipt, so that the outcome of a failed one was known, and every balance and receipt was read at the end.
The build was that of "docs: say when collection stands still, and what finalizing may ask". For the runs with the fix, only the members had "placement: merge and pace the walks for unheard peers".

A power cut dropped every write that had not been synced, and emptied the boot directory. The 72 servers' machines lost power within 2 s of each other, and were started 12 s later.
In the other scene, one zone was cut off so that the other two elected its ranges' leaders in lists. After 7 s one of those two lost power, 3 s later the cut was healed, and after 3 s more that zone started.
We did not count the votes that were under way.

## The answers

Each column is one run. A wait includes the time for which the servers were off.

| | all lose power | the same, with the fix | a zone, amid votes | the same, with the fix |
|---|---|---|---|---|
| Commands that an operator had to give | 0 | 0 | see below | 0 |
| The last node has started after, s | **260** | 60 | **over 280** | 76 |
| Longest wait for a timestamp, s | 16 | 15 | 7.6 | 6.7 |
| Longest wait for a route, s | 17 | 16 | 7.2 | 7.5 |
| Longest transfer, s | 88 | **74** | 98 | **23** |
| Transfers | 19,487 | 20,016 | 8,612 | 7,726 |
| Of those, failed | **10,318** | 1 | 93 | 0 |
| Balances and receipts read, all right | 58,279 | 59,866 | 25,789 | 23,150 |
| Millions of timestamps merged, all right | 10.2 | 11.4 | 9.0 | 7.8 |
| The probe's final balances | **not read** in 90 s | right | **not read** in 90 s | right |

- Timestamps and routes were back 3 to 4 s after the members started. In the first zone run we did not wait for the end, but restarted the members with the fix.
- The first zone run's accounts were read again after both later cuts, and were right. Reading those of the other two earlier runs again did not finish in the time that we gave it.
- **What limits the return now** is that nodes register one at a time, and each waits several times for the map lock. That makes 2 to 5 a second. After the whole cut, no transfer that was due later than 80 s after the start took over 3 s.
- **The storage machines were nearly full with no fault,** at half a core for each node, and the tunnel of the network took about one core of the four. A transfer took 280 ms at the median, and up to 5 s.
  Timestamps had a p99 of 76 to 450 ms. One member's machine was slow for much of the time. So these times say little about machines with real links.
- Under load `status` never said HEALTHY again, and often UNKNOWN. With the fix it said IMPAIRED from 32 to 114 s after the power returned, though transfers had stopped failing. That was not traced.
- The generator fell up to 4 s behind as it worked off an outage. Its timeline therefore shows answers before the members had started, whose waits place them after it.

## What is open

- Questions 1 to 4, and a rack's repair to its end, have no answer at full size. The figures of [0.2.0](whole-target.md) are still the latest.
- No power cut has met the whole fleet of 10,000 gateways.
- Registrations should be committed in batches.
