# Balancing the nodes, and then staying still

**Summary.** The planner must bring every node within 5% of the mean use of disk, with reports that
arrive late, and its moves for load must not undo its moves for balance. It moves a replica only
between two nodes that differ by more than a fixed band, and it keeps no state about balancing. In
the simulator it moves 1.021 times the fewest bytes that would do, then stops, and undoes no move.

PD's schedulers have undone each other's moves (its issues 6297 and 11133), which is the failure to
avoid. The figures here are from `meridian-lab sim` with seed 1, in simulated time. Each alternative
was an edit of a line or two. [runs/placement-simulator.md](runs/placement-simulator.md) has all
five scenarios over many seeds.

## A band, and no state

The planner moves a replica for balance only if all of these hold:

- One of the two nodes is more than 3% away from the mean.
- The two nodes differ by at least 3%.
- The move does not make the emptier node the fuller one.

Each such move lowers the sum of the squares of the nodes' sizes, so balancing must end. There is no
"balancing now" flag that a failover could lose. The test compares two nodes, and not only a node
with the mean, because the mean may be out of reach: with three racks and three replicas, every rack
holds one copy of everything. Each rack must then still even out within itself.

| variant, in the scenario `add-nodes` | bytes moved, over the fewest possible | furthest node from the mean |
|---|---|---|
| **A band of 3% (chosen)** | **1.021** | **3.0%** |
| A band of 0.5% | 1.048 | 0.5% |
| Nodes are weighed without the moves in flight | 1.022 | 3.0% |
| Any emptier node is the target when the emptiest is busy | 1.021 | 3.0% |
| The same with 40,000 ranges, where the old nodes differ more | 1.050 (1.023 without this variant) | 3.0% |

**A wrong guess.** I expected that counting the moves in flight would be what makes this work. At
this size it is not. Four copies in flight are 0.07% of a node's data, so the copy budgets bound the
overshoot by themselves. It does matter when balancing load, because one range can carry a tenth of
a node's load. Without counting moves in flight, the scenario `hot-spot` takes 1,429 transfers of
leadership and copies 3.4 GB. With it, that is 943 transfers and 1.6 GB.

No round of planning reads all ranges. The planner samples 32 ranges at a time from the node that
stands out, and leaves a node alone for 10 s if the sample has nothing to move. Planning for an idle
cluster takes 0.05% of a core at 640,000 ranges, and 0.18% at 1,000 nodes and 2 million ranges
(`go test ./internal/lab/sim/placesim -run - -bench Idle`, on a machine that was heavily shared).

## Hot nodes

When a node's load stays 15% above the mean for 10 s, the planner tries the cheapest remedy first.
It transfers the leadership of ranges away, then splits the node's hottest ranges, and only then
moves replicas away.

Two rules keep these moves and balancing from undoing each other. No move may take its target above
1.10 times the mean, and a range does not go back to a node that it left in the last half hour.
Without those rules `hot-spot` undoes 35 moves, and with them it undoes none. One more move was
undone in a small cluster. A leader's replica was being moved, and the better successor's heartbeat
was late, so the leadership went to the node that it had just come from.

If a split leaves three quarters of the load in one half, three times in a row, the range has a
single hot key, which no split can help. The planner leaves that range alone, and moves the node's
other ranges instead.

**A wrong guess.** A range's new leader reports no load until it has measured some. So I made the
planner remember the load that it had just sent to each node. That changed nothing: the hottest node
was at 1.150 times the mean against 1.151, after 964 transfers against 943. It was removed.

The simulator's loads are steady, and real ones are not. On 24 real nodes under the bank workload,
the first version moved away a third or more of a hot node's replicas, most of which had little
load. Balancing then filled the node up again with others. There are now three more conditions: the
node must be 500 keys a second above the mean, a copy must take away at least half a percent of its
load, and balancing waits while a repair is due.
