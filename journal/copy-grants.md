# Budgets that hold for copies out of the planner's sight

**Summary.** The budgets had two admitted exceptions: a copy that could not be stopped was no longer
counted after 5 minutes, and a new leader counted an inherited copy as about `split_bytes`. Now the
permission to copy is a lease which the sender enforces, and both ends list their running copies to
a new leader. In scenarios that are made to hide copies, breaches fell from 22 of 400 seeds to none
of 4,000, and repair is no slower.

> A lapsed grant now pauses its copy, and the findings of the review below are mended:
> [copy-grants](bugs/copy-grants.md) and [thief-holds-repair](bugs/thief-holds-repair.md).

Figures are from the placement simulator, unless they say otherwise. "Before" is 7bd130b.
[getting-through-ci.md](getting-through-ci.md#two-copy-budgets) has the attempts before this one.

## The options

Only the last was built. The others were weighed on paper.

- *Count a copy until it is seen to end.* One stalled copy then stops other repairs for good.
- *Pause every copy when its sender loses the leader.* A successor would inherit nothing. But each
  failover would idle all budgets until the last node was heard, and a paused copy still holds a
  snapshot and a staged file, so it is in flight in all but name.
- *Put each reservation in the members' log.* That is exact, but costs a commit for each copy, and
  still cannot stop one.
- *A lease, and lists of copies.* The planner already repeated a copy's command every 8 s. That
  command is now a **grant** for 30 s, at one node and in one Raft term of the range.

## The rules

**The sender ends a copy whose grant has lapsed,** by its monotonic clock. It used to go on for ever,
and a range's new leader began a copy unasked after 30 s. PD gives no rates, so its copies need no
grant.

**A reservation outlasts its move** until a report shows the copy over, or for 60 s after the last
grant was planned. That leaves a command 30 s to arrive. The rule asks nothing of the node's own
count of copies, so a node that lies about that cannot hold a budget.

**A heartbeat lists the copies that an earlier leader granted,** with their sizes and rates. The new
leader charges those, whether or not it can adopt their learners. A move that adopts one takes over
just that charge, so it is never refused for lack of room, and the copy is not restarted.

**A node that has yet to be heard is taken to use its whole budget,** since the earlier leader kept
it within that. So is a recipient that lists a copy from such a node, because it does not know the
rate. A range that is larger than a node's budget runs alone there, so the charge is at least the
largest range in the routes, rounded up to a power of two. It ends within 60 s, or as soon as the
node is known to lead no range with a learner.

This removed the counting of inherited slots, and the return of borrowed budget at a failover. That
return came a second after the sender's last heartbeat, while a successor can be elected in 30 ms.
The simulator had made it instant, and so could not have shown the gap.

## Measured

| scenario, seeds 1 to 3 | before | after |
|---|---|---|
| `dead-node`: repair, in s | 165, 166, 165 | 165, 166, 165 |
| `dead-rack`: repair, in s | 3,261, 3,261, 3,265 | 3,259, 3,261, 3,264 |
| `dead-rack`: repair resumes after the failover, in s | 3.1, 3.1, 3.1 | 1.8, 1.8, 1.9 |
| `failover-flood`: the same | 1.7, 1.7, 1.7 | 1.7, 1.7, 1.7 |
| `add-nodes`: bytes moved over the least | 1.021, 1.021, 1.021 | 1.021, 1.021, 1.021 |

| seeds with a breach | before | after |
|---|---|---|
| `TestBudgetsHoldWhileCopiesAreOutOfSight` | 22 of 400 | 0 of 4,000 |
| `TestRandomScenarios` | not run again | 0 of 3,000 |

The latter also passes with seeds 7104 and 8551. The 4,000 seeds include those that found the faults
below, so they do not rule out others that are as rare.

Two trials ran on real processes, once each, with three members and four storage nodes. The leader
was killed every 12 s, and the nodes' counters were read about every 2 s. In a drain, one copy of
11,755,528 bytes lasted for about 60 s, and just that many bytes were sent. In the repair of a dead
node under a cluster budget of 2 MB/s, just its 118,684,170 bytes were sent. The samples were
between 1.91 and 2.08 MB for each nominal second, and no higher after a failover than before the
first. They are too coarse to show a breach that is brief or small.

## Wrong guesses

- A report that names another leader seemed to prove that the old one's copy was over. But that node
  can have the lead back before the report arrives, and then obey a late command. That failed 2 of
  400 seeds, and is why a grant names the range's term.
- The first version charged every unheard node that led any range. A cluster with no learners then
  seemed to be copying for its first second, which changed the throttle's slow start.
- Three more seeds failed because the simulated node differed from the real one. It forgot its fence
  when it was cut off or revived, and kept a copy if its lead left and came back within one tick.
- Lending idle budget seemed enough to give an adopted copy its full rate back. But the queues took
  that budget first, and each new leader throttled a rate that was throttled already. With a failover
  every 6 or 20 s, 36 copies ran in place of 6, and some at 1 byte a second. An adopted copy now goes
  before the queues, and is throttled from a slot's rate. Either change alone was not enough.

## Still open

- On real processes, neither the bytes in flight nor a cluster of any size has been measured.
- A storage node checks only a range's declared size against its reservation. What has really been
  written since the last report is not counted, because a busy range would outgrow every
  reservation before its command arrived.
- The simulator stops a deposed range leader's copy at once. A real one that is cut off from its
  peers, but not from the learner, copies on for an election timeout.
- A new leader that has lost all routes does not know the largest range, until that reports.

A review by someone else found these in the simulator, unless it says otherwise:

- A node that adds a learner to its own range after a failover, and lists that copy with 2^44 bytes
  at 1 byte a second, holds all budgets. Another range was unrepaired after 24 hours, against 5
  minutes without the lie. Lying about a range's size and the node's rate held repair for 12 hours
  before this design, and does for 50 minutes now. Charges and deadlines must not be the sender's choice.
- Nodes that list no copies, such as TiKV, now break the budgets after a failover: 60 to 73 MB/s
  against 40. They did not before.
- With an outage of 30 s every 77 s, a range of 93 MB was unrepaired after 39 minutes. Before, it
  took 4.5 minutes. Outages of up to 22 s did no harm.
- If the cluster's budget is no more than one node's, one unheard node halts new copies. With a
  failover every 20 s, repair took 861 to 1,276 s, against 394 to 555 s before.
- On a real node, a command with the rate 0 grants nothing. If all rate budgets are lifted and the
  range's leader changes, a learner waits until the planner's deadline removes it.
- No test fails without `mayYetBegin`, without the allowance for a command's travel, or without the
  term in `pdapi/command.go`.
