# Collections beside the loops

**Summary.** Collections marked for 200 to 600 ms while every gateway kept a connection to every member, and [started spells](spells.md). With tickets they mark for 26 to 180 ms, and started none in 50 s.
The loops stay in the member's process: in one of their own, as relays, they were slower. Collections still cost the p99 about 5 ms, apparently by keeping cores from the loops.
**The whole target's p99 was 20 to 24 ms, against 10 to 13 without placement, and its longest waits were over 40 ms.** No run lasted 5 minutes.

> **Later work.** [The linger from load](linger-from-load.md#collections-and-a-process-for-the-loops) measured this again, and replaced the rule for taking a loop back.

## Conditions

Runs are `meridian-lab bench all` under TLS on EPYC VMs of 32 cores, with three members on 10, and with [pinned loops](own-cores.md). The load is the whole target's: 10,000 uneven gateways, 2 million timestamps
and 10,000 lookups a second, and 500 storage nodes. **Each figure is one period of 8 to 10 s.** The VMs differ in speed by a third, so compare only within a table. No answer was wrong.

## What is left to mark, and what makes garbage

| at the whole target, with 4 million ranges | leader | follower |
|---|---|---|
| live heap, MB | 1,260 | 1,180 |
| goroutines' stacks, MB; 67 in 0.2.0 | 8 | 4 |
| time between collections, s | 3 to 5 | 11 to 16 |
| time of marking, ms | 60 to 123 | 26 to 180 |
| longest stop of the world, ms | 3 | 18, on a noisy host |

A collection takes 130 to 170 ms of processor time. The range map's part is 11 ms, by `BenchmarkFlood`. The rest is about 400,000 small objects, most of them gRPC's and TLS's for the storage nodes' connections.
Nearly half of the time is the cache miss for each object's span.

The leader makes 18 to 30 MB of garbage a second. **We did not get that near to nothing.** In a smaller run, 46% was under gRPC's server, for 1,000 heartbeats a second, and 13% was Raft's. No one place in our code had over 5%.
Removing it would take heartbeats without gRPC, which PD's protocol does not allow.

| change | what it saves a leader of 500 nodes |
|---|---|
| A node's outbox holds pointers, and not messages | 10 MB or more that every collection scanned |
| Leaves of the range map hold no pointers | 150,000 objects at 4 million ranges (calculated) |
| gRPC keeps no read buffer above the bypass's | 16 MB; and 65 MiB with 2,500 stock clients |
| The heat map asks only whether a range is served | not measured by itself |

What else takes the members' cores is as flat. Of 39 s that three members' other threads used in 20 s, just after the first reports, the heat map and `status` took 8 for their sweeps of all ranges,
gRPC 7.6, Go's scheduler 4.8, and lookups, the planner and Raft about 2.9 each.

## One process, or two

| design | ranges | median, ms | p99, ms | longest wait, ms | lookups' p99, ms |
|---|---|---|---|---|---|
| (a) One process | 4 million | 4.8, 4.6, 4.3, 3.9 | 23.9, 22.1, 20.0, 20.6 | 52, 51, 57, 55 | 18, 18, 17, 13 |
| The same run, while collections were off | 4 million | 3.1, 2.5 | 17.5, 14.4 | 43, 63 | 18, 19 |
| The same run, as all three collected at once | 4 million | 4.0 | 22.5 | 61 | 129 |
| (b) Each member has a relay on its cores, which serves the gateways | 400,000 | 5.2, 5.0 | 24.3, 28.3 | 77, 107 | 59, 48 |
| No placement | 0 | 2.0, 2.1 | 10.4, 13.2 | 32, 52 | |

A relay is a process that has only the loops, so `--relays 3` is design (b) with no new code. It loses, although it had a tenth of the ranges. The members still need cores to answer its polls, every lookup
crosses between processes, and the oracle is still in the process that collects.

The other way to divide them keeps Raft and the oracle with the loops, and moves placement out. **That was not built.** The row without collections bounds what it could gain, since placement would still need
its share of the same cores. It would add a call between processes to every lookup and heartbeat, and a watchdog for a placement that hangs. [apart.sh](runs/apart.sh) plays it with two groups, and none of those costs.

## How a collection costs the p99

We had guessed that it stops the loops. But the longest waits were the same without collections. What differed was the followers' processor time: 2.2 cores each with collections, and 3.2 without.
Every member starts a peak with a loop lent to the other threads, and took it back only after 5 calm seconds in a row. The leader's collections never left that long, so four of the ten cores stayed spare.
A review that is not calm now only sets the count back by two.

**That change has not been shown to help.** Its one run was on a host that withheld 3 to 4 cores in most periods, and the rule was switched on after the third.

| period of 10 s | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| p99, ms | 30 | 26 | 25 | 52 | 38 | 43 | 43 |
| cores withheld | 3.3 | 3.4 | 2.6 | 4.3 | 3.1 | 0.1 | 3.5 |

The one member that we watched had a single spare core at first, and so this run did not have the problem. It stopped pinning in the fourth period, and pinned only briefly after that. We do not know whether the host
or the new rule caused that. On the same host, `apart.sh` with 400,000 ranges gave a p99 of 31, 37 and 93 ms, while 2.6, 2.7 and 0.4 cores were withheld. Both need a quiet run.
