# Balancing, and staying still

**Problem.** Bring every node within 5% of the mean, moving little more than the least, on late reports, and then
stop. Heat and balance must not undo each other (PD's 6297 and 11133).

Figures are from `meridian sim`, seed 1, in simulated time. Each alternative was an edit of a line or two.

## A band, and no state

A move needs one of its two nodes outside a band of 3% around the mean, and a gap of 3% between them, and it must
not reverse their order. Each move then lowers the sum of squares, so balancing ends. There is no "balancing now"
flag for a failover to lose. The test is between two nodes, because with three racks and three replicas the mean
may be out of reach, and each rack must still even out within itself.

| `add-nodes` | bytes over the least | furthest node |
|---|---|---|
| **band of 3%** | **1.021** | **3.0%** |
| band of 0.5% | 1.048 | 0.5% |
| nodes weighed as they are, not as they will be | 1.022 | 3.0% |
| any emptier node when the emptiest is busy | 1.021 | 3.0% |
| the same with 40,000 ranges, where the old nodes differ more | 1.050, against 1.023 | 3.0% |

I expected counting moves in flight to be what makes this work. At this size it is not: four copies in flight are
0.07% of a node, so the budgets bound the overshoot by themselves. It matters for heat, where one range can be a
tenth of a node: without it `hot-spot` takes 1,429 transfers and 3.4 GB, and with it 943 and 1.6 GB.

Ranges are sampled from the node that stands out, 32 at a time, and a node that yields nothing rests for 10 s. So
no round reads all ranges. An idle cluster takes 0.05% of a core to plan for at 640,000 ranges, and 0.18% at 1,000
nodes and 2 million (`go test ./internal/lab/placesim -run - -bench Idle`, on a machine that was heavily shared).

## Heat

A node that stays 15% above the mean for 10 s sheds leaders, then has its hottest ranges split, and only then sheds
replicas. Two rules keep the peace with balance: no move takes its target above 1.10 times the mean, and a range
does not go back to a node that it left in the last half hour. Without them `hot-spot` undoes 35 moves; with them,
none. One more was undone in a small cluster, when a leader's replica was moved and the lead went to the node that
it had just come from, because the better heir's heartbeat was late.

A range whose split leaves one half with three quarters of the load, three times in a row, has a hot key. It is left
alone, and the node sheds its other ranges.

A range's new leader reports no load until it has measured some, so I made the planner remember what it had just
sent to each node. It changed nothing (1.150 against 1.151 times the mean, 964 transfers against 943), and is gone.

The simulator's loads are steady, and real ones are not. On 24 real nodes with the bank, the first version shed a third or more
of a hot node's replicas, most of them lukewarm, and balance filled it up again with others. Now a node must be 500
keys a second above the mean, a copy must take away half a percent of a node's load, and balance waits while a repair
is due.

## Results

`meridian sim SCENARIO --seed S` at commit 54a18a7 (the last column at 1b9a7ef, before copying began gently), from the
least to the most over the seeds. No run had an unsafe step,
a budget breach, a stale command or an undone move. The times are CPU seconds on a shared machine.

| scenario | must show | 320 nodes, 640,000 ranges, 20 seeds | 1,000 nodes, 2 million, 2 seeds |
|---|---|---|---|
| `dead-node` | `over_bound` 1.25, in 5 minutes | 1.126-1.160, 157-163 s (10 s) | 1.156-1.169 (8 s) |
| `dead-rack` | `over_bound` 1.25, in an hour | 1.084-1.085, 51 minutes (33 s) | 1.083 (56 s) |
| `failover-flood` | no stale command | 0, and repair resumes in 2.1-6.1 s (30 s) | 0, in 2.1 s (31 s) |
| `add-nodes` | `over_bound` 1.15, then still | 1.021, within 3%, no later step (27 s) | 1.021 (46 s) |
| `hot-spot` | `hottest_over_mean` 1.2 | 1.120-1.153, over the next 30 minutes too (3 s) | 1.140-1.145 (10 s) |
