# Repair that finishes

**Summary.** On real nodes, repair never ended for a range that was being written, beside a node
that had lost the coordinator, or with a node that copies slowly, and it copied needlessly during
drains and restarts. The storage node now keeps the log that a copy needs and hands its ranges over
when it is cut off, while the planner times each copy, passes over slow nodes, and no longer takes a
draining or flapping survivor for a lost one. In the simulator all three repairs now end, and a
rolling restart copies nothing where it copied 627 GB.

The simulator had hidden all four problems, because it had no Raft log, no growing ranges, no slow
link, and no test of these coincidences. A *lane* is the [share of a node's copy
budget](budgets.md#reserve-rates-and-do-not-count-tokens) that one copy gets.

All figures here are from the simulator with seed 1, unless they say otherwise. "Before" is the
planner of a3ea655 in the simulator as it is now, with nodes that keep 16 MB of log and hand nothing
over. [The throttle's entry](throttle.md) has the later runs on real processes.

## A range that is being written

A copy is a snapshot of a range at one index of its log, and the learner needs all later entries.
The leader trimmed its log at 16 MB, so at 2 MB/s any copy that took over 8 s was useless on
arrival.

- **The range's leader keeps the log entries** that a new replica needs, until that replica has
  caught up (`store/backlog.go`). Logs are in memory, so the bound is 1 GiB for the whole node, and
  the longest log gives way first. With four storage nodes in one process, a range of 1 MB took
  20 MB of writes during its copy: a3ea655 copied 22.8 MB, since it began again, and the test now
  allows 8 MB.
- **A busy range's copy borrows idle budget,** up to eight times its write rate
  (`planner/supervise.go`). Since [the new throttle](throttle.md), the copies of a repair borrow
  too.
- **Borrowed budget is returned when the coordinator's leader changes**
  ([since replaced](copy-grants.md)). A new leader counts each
  copy that it inherits as one lane, so a faster one would break the budgets after a failover. The
  planner's [handoff](takeover.md) to its successor could carry the rates, but that is only advice,
  and may be lost. So the sender returns to the copy's first rate when its session ends or its fence
  rises. It also does so a second after its last accepted heartbeat.
- **A copy is late** after 15 s and twice the time that its rate implies. Its range then counts as
  `stalled` until a move succeeds, which raises `moves-stalled`. While all copies are stalled,
  `status` promises no time. A late copy is given up at once if its range must split. One that is on
  time is not, since the halves would have to be copied again.
- A learner that caught up and fell behind again used to get a new deadline each time.

| written at, MB/s | size, MB | copied, MB | moved in, s | highest rate of the copy, MB/s | before these changes |
|---|---|---|---|---|---|
| 2 | 104 | 104 | 9 | 16 | not moved in 60 s |
| 20 | 194 | 198 | 10 | 27.5 | not moved in 60 s |

I had expected 40 MB/s in the second row. The throttle starts at a quarter of the budget, and had
only come that far.

## A node that reaches no member

Only a leader reports a range and takes its commands. After 15 s without an accepted heartbeat, a
node asks its peers whether they are in touch, and transfers its ranges to those that are
(`store/cutoff.go`). Stepping down without asking is simpler, but would wake and move every range
whenever the coordinator itself is down. Before, the node still had 20 replicas after an hour, and
now it has none.

That was only half of the problem. If another of the range's nodes dies, the planner hears one
replica of three, and holds the range as without a majority. Believing the range's last report would
be wrong, because a leader that loses its majority falls quiet and leaves that report standing. So
the leader repeats the report of such a range every 2 s, and each counts as a sign of life for 6 s
(`planner/evidence.go`). The storage node still checks the majority itself before any change.

## A node that copies slowly

A node is slow if it declares less than a quarter of the median rate, or if its copies with two
different partners are late with none on time between them. One late copy could be the fault of
either end. The second kind of evidence lasts for twice `repair_wait`, and is part of the handoff. A
slow node is the last choice as a target, is never a target of balancing, and transfers a range's
leadership away before that range is repaired, so that it is not the source. The warning
`nodes-copy-slowly` names it. If no other node can take a replica, its copy gets sixteen times as
long.

A dead node among 20, with 2,000 ranges:

| one node copies at 1 MB/s | repair before, s | repair now, s |
|---|---|---|
| no | 70 | 70 |
| and declares it | 1,230 | 75 |
| and does not declare it | over 3,600 | 91 |

My first version judged sending and receiving apart, and let copies from a slow sender run on. It
took 148 s in the last row. The second version gave up a copy in the moment that it began, which
dropped the range from the planner's queue, so that it stayed short of a replica for good. Five of
the random scenarios found that. Now only a running copy is given up for its speed.

## Needless copying

A draining or flapping survivor still has its data, so it no longer shortens the wait before a
repair (`planner/repair.go`). One shortcut stays: a drain that is begun when a lone node is down
already does not wait for that node. My first version took the last node of a returning rack for a
lone one. If a replica is away for half of `repair_wait` beside a flapping survivor, the flapping
node's replica is the one that is replaced.

| 24 nodes, 4,800 ranges | before | now |
|---|---|---|
| replicas lost by a rack that is 45 s late for a new leader during a drain | 116 | 15 |
| the same, if the rack is down for 45 s | 186 | 14 |
| the same, if it went down just before the drain | 167 | 3 |
| replicas lost by one node that restarts during a drain | 53 | 6 |
| GB copied in a rolling restart, 90 s a node, while five nodes flap | 627 | 0 |

The replicas that are still lost belong to ranges whose copy was under way already. The new replica
takes the place of the one that is away, since that leaves three live ones.

## What remains

[Growth](growth.md) and [`range recover`](range-recover.md) have entries of their own.

- Nodes report no progress of a copy, so a slow link that is not declared shows only with ranges
  large enough to be 15 s late.
- The simulator does not charge a learner's catching up to the links.
