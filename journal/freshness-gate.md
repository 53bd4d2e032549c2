# What a new leader may act on: the freshness gate

**Summary.** A new leader already has a range map, but any of it may be out of date, and a move that
rests on it could be unsafe (promise P5). The planner therefore commands a range only once that
range, and the node that it moves to, have reported to this leader. In the simulator this gives no
stale command and resumes repair after 2.1 s, where waiting for all reports takes 34.1 s.

> **Extended since.** A range can now also become fresh without a report, when its node
> [confirms its ranges in bulk](takeover.md).

During the outage before a failover, ranges split, their leaders change, and nodes come and go. PD
has failed in both directions here. It once waited five minutes before it scheduled anything (its
issue 4769), and it once took an empty range map to mean that the nodes were empty (7671).

All figures are from `meridian-lab sim failover-flood --seed 1`, which has 320 nodes, 640,000 ranges
and a repair under way. The coordinator is down for 6 s, in which one node returns, another dies and
5% of the ranges change. Then 16 nodes find the new leader 30 s late. Times are simulated, so the
machine does not matter. The alternatives were one-line edits of
`internal/placement/planner/safety.go`.

| what a command waits for | commands from stale knowledge | time until the first new repair |
|---|---|---|
| nothing: it trusts the inherited range map | 79 | 2.1 s |
| reports from all ranges and nodes | 0 | 34.1 s, which the latest node decides |
| **a fresh report from its own range, and from its target node** | **0** | **2.1 s** |

So the gate applies to each range separately, and costs nothing: the 2.1 s are the time that nodes
need to find the leader and report. Only moves for balance and for load wait until everything has
reported, because only they compare nodes with each other. A range without a majority never reports,
and would make that wait endless. So once `repair_wait` has passed, 99% of each node's ranges will
do.

The gate is one function, `commandable`, and the check for a healthy majority is another, `safe`.
Every step must pass both. `TestRemovedSafeguardsAreCaught` edits each out, and the simulator must
then report stale commands or unsafe steps. The simulator keeps its own record of which reports were
fresh, so it does not take the range map's word for that.

## The wait before a repair must survive a failover

The planner waits before it replaces a replica that is down. If each new leader began that wait
again, a cluster whose leader fails every four minutes would never repair anything.

Each range's fresh report says for how long a replica has been down, and that is evidence from the
present term. The previous leader also logged for how long each node had been silent. That record
counts only once the range's report agrees, or once the node has been silent to the new leader too,
for 15 s. In the first version it counted at once, so a node that had come back during the outage
would have been given up.

## What went wrong

- **A node that has not been heard from yet is not a failed node.** The planner surveys the nodes'
  health periodically. The first version moved 6,834 range leaders off nodes whose first heartbeat
  had arrived between two surveys. None of the simulator's checks caught that, since each step was
  fresh and safe. The count of transfers in the scenario `dead-node` did, and it is now 8. Several
  of the planner's transcript tests now expect no step at all after a takeover.
- **A node that has just died looks like the ideal target.** It leads no range, has no load, and
  does not yet count as silent. A node that has missed three reports is now given nothing, long
  before anything is taken from it.
- **The scenario asked for the impossible,** and failed with seed 14 and with 1,000 nodes. It kills
  two nodes for good, and it expected every range to heal. With 1,000 nodes, the two are in
  different racks and share 12 ranges. With seed 14, the second had just been promoted to replace
  the first, and the outage came before the first was removed, which left two dead voters of four.
  Such ranges have no majority, so no planner may touch them. The scenario now requires all other
  ranges to heal in the same time as before, and these to heal within a minute of one node's return.

That moment with four voters is the price of changing one replica at a time. Removing the dead voter
before the promotion would avoid it, but would leave only two voters for a moment, which is PD's
issue 9304. Joint consensus avoids both, and the storage node [has since gained
it](replacing-a-dead-voter.md). It is now also used for each move within a rack. The simulator had
shown the loss of one rack stopping a range that had two of its four voters there for a moment.
