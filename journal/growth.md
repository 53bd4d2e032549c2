# Growth

**Summary.** A bulk load stayed on its three nodes, a range that was only appended to was split for
its load again and again, and new nodes filled slowly. A split now clears the range's measured load
and no longer keeps the range from being balanced, its success is judged by comparing its parts, and
a rack may take in 2 GB/s. A bulk load of random keys now ends with the fullest node at 1.3 times
the mean instead of 2.0, and a new rack fills in 2 h 39 min of simulated time instead of 12 h 7 min.

The first two problems came from a stale load after each split, from a pin against balancing that
the split left behind, and from slow copies. The third came from the default budgets alone.

Each figure is from one run. "Now" includes [the new throttle](throttle.md) and its budgets of
80 MB/s into a node, in its first version unless a commit is named.

## Splits that did not reduce the load

After a split, the half that kept the ID went on reporting the whole range's load for up to 10 s. In
an append that half is the cold one, and it was split again. The simulator had assumed that a leader
forgets the load, so it never showed this. The storage node now does forget it.

The planner also gave up after three splits that did not help, but judged each against the load
before it. A real load swings by more than a quarter, and a part's first report covers only part of
a window, so the count kept starting again. It now compares the parts with each other. With 4,000
small appends a second, a3ea655 made 8 splits for load in 70 s, and the test now allows 3.

Raw keys that share their first 8 bytes [cannot be split apart](keys-and-versions.md). I found that
by accident, when my first load made a range of 700 MB and six empty ones. Such a split is now
refused, which shows as a stalled move. The range itself still cannot be split. It could not be
repaired beyond 512 MB either, a bound that was meant for copies in memory. A copy that goes to a
file may now have 16 GB.

## A bulk load

A split for load pinned the range, so that balancing could not move it, for 35 minutes, although its
ID stays with the cold half. A split now pins nothing.

Eight real nodes in four racks began with one range, and took 15 MB/s for 60 s. The four clusters
ran side by side on 27 cores, with their data in memory. Copies under way count for their targets.

| | appended, a3ea655 | appended, now | random keys, a3ea655 | random keys, now |
|---|---|---|---|---|
| the fullest node over the mean, as the writes end | 2.6 | 1.9 | 2.0 | 1.3 |
| the same, 10 s later | 2.2 | 1.3 | 1.7 | 1.2 |
| nodes without data as the writes end | 2 | 0 | 0 | 0 |
| splits for load | 3 | 1 | 25 | 6 |

An append stays about two ranges behind: the one that is being written, and the one that is being
copied. That does not grow with the load, and in the simulator 4 GB end at 1.30 times the mean.

I expected that lending idle budget to the copies that balancing makes would close that gap. In the
simulator it left the fullest node at 1.30 times the mean for the append, took random keys from 1.00
to 1.08, and slowed the filling of new nodes by over 20 s. It is gone.

## New nodes

Balancing already kept the budgets full, so there was nothing to mend in the planner. A new rack
takes all its data through one rack budget, which ten nodes could use up. The default is now what 25
nodes can receive. **No real rack's uplink was measured:** lower `rack.bytes_per_s` if yours cannot
spare 16 Gb/s.

| simulator, until the last move | at the old budgets | now |
|---|---|---|
| 32 nodes in a new rack join 320, with 15.8 TB to move | 12 h 7 min | 2 h 39 min |
| 4 nodes join 20, with 98 GB to move | 11 min 19 s | 5 min 34 s |

On real processes with a fifth of those ranges, declared bytes, and the bank at 30 transfers a
second, the 24 nodes were within 5% of the mean after 66 s. The full 2,000 ranges have no clean run.
In the one that was tried, the machine was starved for minutes, all copies ran late, and new nodes
were taken for slow. Balancing then passes over them for twice `repair_wait`, which is long for a
passing stall.

Four nodes at 80 MB/s need 285 s for the 91 GB that bring them within 5%. So a tuned PD's "under 5
minutes" is the very limit of the default budget.

## What else real processes showed

- `status` now estimates the time left from the copies that finished in the last minute, and gives
  none before the first. With links at a fifth of the reserved rates, it promised 165 s for a
  simulated repair that took 134 s.
- A node that loses only the coordinator, a rack that is late during a drain, and a restart beside a
  flapping node are now tests on real processes, and each fails on a3ea655.
- The test of the late rack then failed in 4 of 20 runs on a busy machine. A range's leader can
  count a replica as down from before its node's last heartbeat, so the drain's short wait ended
  before the planner had looked at the rack. The wait now runs from that heartbeat.
- With a deposed leader's commands held up for as much as 30 s, the simulator broke the budgets with
  three seeds of six. It breaks none now that [a copy carries the fence of the leader that granted
  it](throttle.md#budgets-across-a-failover).
