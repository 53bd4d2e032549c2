# Spreading a span ahead of a sale

**Summary.** After `ScatterRegion`, six nodes led 106, 49, 44, 0, 0 and 0 of 200 new ranges, and ten minutes later those began to merge again. Now
such ranges form a *deal*, which the planner evens out by count and keeps from merging. In the simulator, 200 parts beside 600 other ranges are within a tenth of even in
under a minute, and again after a node's restart, after new nodes, and through a failover every 7 s. On six real nodes under a light load, the command split and dealt 200 parts in 17 s: each node
had 100 replicas, and 33 or 34 leaders (one run).

## Why it failed

`ScatterRegion` moved one random replica of each range. Balancing evens each node's totals, and 200 empty ranges weigh nothing beside 600 full ones. So it moved the
leaders of old ranges to make up for the new ones.

## The options

Only the last was built.

| option | why not |
|---|---|
| The command computes a layout, and requests each move | A prototype did so in 37 s. But it must repeat every rule of placement outside the planner, and ends with the terminal. One restart of a node before the sale undoes it. |
| Give new ranges a weight, so that balancing spreads them | Totals can be even while the span is not. |
| A kind of rule | Rules may not overlap, so a span could not be both spread and kept in five replicas. Rules also have no end in time. |
| **A span in the policy, which the planner deals in each survey** | |

A move needs a difference of two between its nodes' counts, so the sum of their squares falls, and no leader needs to remember anything. Targets pass the same tests as those of
balancing. In uneven zones each zone is therefore even by itself, and the command says "as even as the rules and the nodes allow".

## Smaller choices

- **The end is a time of day.** Maintenance counts the cluster's uptime, but a sale ends whether or not the cluster ran, and no promise rests on it.
- **A pause stops an operator's deal, but not a scatter.** The first can last for days. PD's restore tools pause scheduling and then scatter.
- **A scatter counts its group's earlier ranges, and moves only the new ones.** Otherwise a client that names one range at a time would never see a difference of two, or the
  dealer would even a second table by moving the first.
- **Splits come before the deal,** or a full range would be copied and its parts dealt again. A dry run first shows whether the deal will be refused.
- **`--parts` cuts in the alphabet of the bounds.** Equal steps over bytes between `order/000000` and `order/999999` would put nearly all of 200 cuts where no decimal key is.
  Cutting by the data was the other way, but a span that is prepared for a sale has none.
- A deal needs format level 3, since a leader of 0.2.0 would merge its ranges, and drop it from the policy.

## What is left

A leader moves only among its range's replicas, so a chain of nodes that differ by one can stay. With fewer than about 20 parts for each node, that is more than a tenth.
