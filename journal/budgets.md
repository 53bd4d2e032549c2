# Budgets for copying replicas

**Summary.** Repair must be fast and must not hurt the foreground, although the planner learns only
late that a copy has ended, and a new leader does not know which copies its predecessor began. Each
copy is therefore told its rate, and reserves that rate at its source, its target, their racks and
the cluster until a report shows it done. The budgets then hold at every moment, and a dead node's
simulated repair takes 1.12 times the least that they allow.

> **Partly replaced.** The reservations remain. The throttle that is described here has been
> replaced by [one that needs evidence](throttle.md), and the default budgets have been raised.
> What a new leader assumes has been replaced by [grants, and lists of copies](copy-grants.md).

The targets are to repair a node's 560 GB in five minutes, and a rack's data in an hour. PD's
protocol has no acknowledgement of a command, so the end of a copy shows only in the range's next
report. Figures are from `meridian-lab sim`, in simulated time, with reports up to 1 s late, unless
they say otherwise. "The least" is the shortest repair that the budgets allow.

## Reserve rates, and do not count tokens

A token bucket bounds only the mean rate. Commands that were delayed can arrive together, and a new
leader does not know how full the bucket was. So each copy is told its rate, and reserves that rate
and its bytes in five accounts: the source, the target, both racks, and the cluster. The sum of the
reservations then bounds the real rate at every moment. The simulator checks that ten times a
second.

The price is that a reservation lies idle between the end of its copy and the report of that. With
more copies at once, each is slower, so the idle share is smaller, but the last copies of a repair
take longer. This is the scenario `dead-node` with seed 1, where the least is 141 s:

| copies at once for each node | 1 | 2 | **4** | 8 | 16 |
|---|---|---|---|---|---|
| time to repair, over the least | 1.34 | 1.18 | **1.12** | 1.17 | 1.98 |

With 16, the cluster's budget of bytes in flight runs out before its budget of rate does. A node's
budget is therefore divided into four equal *lanes*, and a copy takes one.

The order of the queue mattered as much:

| which copy starts first | time to repair, over the least |
|---|---|
| **The source with the longest queue, and its largest range** | **1.12** |
| Ranges in order of ID | 1.22 |
| Sources in order of ID | 1.37 |

A copy comes from the range's leader, and some nodes lead more of the dead node's ranges than
others. The one that leads the most needs nearly the whole time of the repair to send them, so it
must never wait.

The first defaults followed from the target for a rack. Copying 11.2 TB within the hour needs
3.1 GB/s, so the cluster got 4 GB/s. A node got 40 MB/s of the 100 MB/s that its link carries, and a
rack got 400 MB/s. Raising them builds no backlog, as it did in PD's issue 4138, because a node
never has more than four copies, and is never given more rate than it says it can handle.

## Across a failover

A node's heartbeat says how many copies it is running. A new leader reserves a lane for each of
those, and every lane of a node that it has not heard from. It keeps these assumed reservations
until all ranges have reported, or for a minute.

Without that, the scenario `failover-flood` is over budget for 9.2 s, and repair resumes in 1.6 s.
With it, the scenario is over budget for 0 s, and repair resumes in 2.1 s. The cost grows with the
number of late nodes. With the defaults, 100 nodes that are late at once hold the cluster's whole
budget, and new copies wait for up to that minute.

## What random scenarios found

The five named scenarios never breached a budget, from the first run on. `TestRandomScenarios` mixes
faults and operators' orders in small clusters with tight budgets. It failed on 3 of its first 60
seeds, on 11 of the next 500, and on 7 of 1,500 after that. These were the causes:

- A move was given up before its learner had been reported, so its reservation was released while
  the copy was still running.
- A late node counted as silent after 15 s, and its copies were then no longer assumed, although a
  copy takes up to 26 s.
- A new leader found a learner and gave it a rate, on top of the copies that it already assumed.
  That learner's copy may not have been running at all.
- A range had grown between its report and its copy. It was not enough to reserve the new size once
  that was reported. The command now names the bytes that were reserved, and a range that has
  outgrown them refuses it.
- A range over `split_bytes` is larger, and takes longer to copy, than a new leader assumes for its
  minute. Such ranges are now split first.
- A copy was granted one byte a second, from the stale limit of a rack that had just come back.
- Repair looped for ever. A copy that a new leader had adopted was promoted, was then dropped
  because its node was the fullest of the four, and was added again.
- A merge that an operator had asked for kept a range one replica short, for ever.

Reading the real storage node showed one more, which the simulator had assumed away. When a range
elected a new leader, that leader restarted the copy at once, although nothing was reserved on its
node. It now waits to be granted a rate.

## The first throttle

This throttle has been [replaced](throttle.md).

It was additive increase and multiplicative decrease (AIMD). A node's budgets shrank by a quarter
for each heartbeat in which its p99 latency was 1.3 times its quiet figure, meaning its latency with
no copies. They grew back by a thirty-second at a time. The budgets of a rack and of the cluster
shrank by the mean of their nodes'. They stopped shrinking at a sixteenth, since the foreground may
be slow for reasons of its own.

Copies that were running kept their rate, so a change took the time of one copy to show, about 10 s.
A new leader had no quiet figure, and took the first latency that it heard. In the middle of a
repair that is too high, so it throttled less until the repair had ended.

## On real processes

In [the first runs](runs/budgets.md), the budgets were clearly what protected the foreground, but a
rack's repair still raised the bank's p99 by more than the 1.5 times that are allowed. The next
section is the remedy.

## Copies leave the loop

A storage node has one event loop, which writes one batch to disk in each turn. A finished copy used
to go into that batch. Its 4 MB were written to the log and synced while the node's clients waited,
and later flushed and compacted, on a disk that all 24 nodes of the benchmark share.

Now a copy that replaces nothing is streamed into a Pebble table file as it arrives, and the loop
only ingests that file (`internal/store/staging.go`). A copy that overwrites an existing replica
still goes through the batch, because it must be atomic with that replica's votes.

The table has the bank's p99 at `--rate 100`, from one run each.

| | with no fault | while a node is repaired | while a rack is repaired | afterwards |
|---|---|---|---|---|
| Before the change: a shortened run on a shared machine | 13.8 ms | | 28.7 ms (2.08 times) | |
| After it: the same kind of run | 20.4 ms | | 21.9 ms (1.07 times) | |
| **After it, at 55b56fd: the whole run, alone on the machine** | 12.0 ms | 13.7 ms (1.14 times), for 32 s | **15.9 ms (1.32 times)**, for 48 s | 15.9 ms |

**The default of 300 transfers a second still fills the cluster's ten cores** before any fault. No
one thing dominates the profile: a quarter is system calls, a fifth is Go's scheduler waking for
single messages, and a ninth is applying writes. A transfer is three reads and six replicated
writes, and the bank's auditor makes 2,500 reads for each snapshot. The default stays, so that the
miss stays in sight.

## Between a copy's end and the next one's start

At 20 times the budgets a copy lasts half a second, and its reservation lay idle for about as long
again. The range's leader took one tick to notice that its learner had no data, and one or two ticks
to notice the end of the copy. The planner's next round came up to 100 ms later.

Now the copy begins as the learner is added, its end is reported at once, and a round of planning
that gave commands is followed by another within 25 ms.

The lab's ranges declare more bytes than they hold, and a copy is paced by the declared size. It
used to send a frame for every 256 KB that it was charged, which is 300,000 frames a second at
80 GB/s. It now sends ten a second besides its real data. Only the [full-size
run](runs/full-size.md) measures these changes, and only together.

## Few sources

When the lab lays out a large cluster, each node shares its ranges with only 72 pairs of partners.
Only a range's leader sends a copy, so a dead node's repair has few sources. The scenario
`cluster --copysets 72 --uneven 0.4 --load 0 --delay 200ms` is much like that: its dead node took
208 s to repair, where real processes took 202 s.

The remedy is for a leader with a long queue of copies to transfer the leadership of a waiting range
to that range's other survivor. The table compares thresholds for that.

| transfer when the leader's queue is | few sources: time over the least, seeds 1 to 3 | few sources: transfers | `dead-node`: time over the least | `dead-node`: transfers |
|---|---|---|---|---|
| twice the partner's, and 8 more (as it was) | 1.52, 1.60, 1.50 | 1,350 to 1,570 | 1.12 | 14 |
| 8 more than the partner's | 1.46, 1.52, 1.43 | 1,750 to 1,980 | 1.14 | 205 |
| 2 more | 1.39, 1.42, 1.36 | 2,110 to 2,340 | 1.13 | 1,034 |
| **an eighth and 2 more (chosen)** | **1.38, 1.44, 1.38** | 1,940 to 2,170 | 1.14 | 634 |

Most of what is left is due to the layout, in which the pairs overlap. Of the 576 GB of node 65,
41 GB can come from only six nodes. That takes 170 s at their budgets, where the cluster's budget
would allow 144 s.
