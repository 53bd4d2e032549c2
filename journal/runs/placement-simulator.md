# The five scenarios of the placement simulator

These runs support [balancing](../balancing.md) and [budgets](../budgets.md). They are of an early
planner, with the budgets of that time.

Each is `meridian sim SCENARIO --seed S` at commit 54a18a7. The last column is from 1b9a7ef, before
repairs began at a reduced rate. A cell spans the least and the most over the seeds. No run had an
unsafe step, a breach of a budget, a command from stale knowledge or an undone move.

For a repair, `over_bound` is its time over the least that the budgets allow. For balancing, it is
the bytes moved over the fewest possible.

| scenario | figure | target | 320 nodes, 640,000 ranges, 20 seeds | 1,000 nodes, 2 million ranges, 2 seeds |
|---|---|---|---|---|
| `dead-node` | `over_bound` | 1.25 | 1.126 to 1.160 | 1.156 to 1.169 |
| | simulated time to repair | 5 minutes | 157 to 163 s | |
| `dead-rack` | `over_bound` | 1.25 | 1.084 to 1.085 | 1.083 |
| | simulated time to repair | an hour | 51 minutes | |
| `failover-flood` | commands from stale knowledge | none | 0 | 0 |
| | time until repair resumes | | 2.1 to 6.1 s | 2.1 s |
| `add-nodes` | `over_bound` | 1.15 | 1.021 | 1.021 |
| | the state afterwards | still | within 3%, and no later step | |
| `hot-spot` | the hottest node's load over the mean | 1.2 | 1.120 to 1.153, over the next 30 minutes too | 1.140 to 1.145 |

| CPU time of one run, on a shared machine | 320 nodes | 1,000 nodes |
|---|---|---|
| `dead-node` | 10 s | 8 s |
| `dead-rack` | 33 s | 56 s |
| `failover-flood` | 30 s | 31 s |
| `add-nodes` | 27 s | 46 s |
| `hot-spot` | 3 s | 10 s |
