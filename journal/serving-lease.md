# Stopping a range whose replicas are all cut off

**Summary.** `range recover --accept-total-loss` lost acknowledged writes if the range's nodes were
in fact alive and cut off together, because the [ban check](range-recover.md) asks only those nodes.
A node now also needs a 20 s lease, from the coordinator or from all storage nodes that were up,
and such a rebuild waits 25 s. Two groups no longer serve one key in that case, and the price is
that all ranges stop if a storage node dies during an outage of the coordinator.

## How we knew

The documents told the operator to switch the machines off, and called the case undetectable. It is
not: three nodes that have lost the coordinator *and* 317 other nodes see something quite unlike an
outage of the coordinator. `TestAWholeRangeThatIsCutOffStopsBeforeItIsRebuilt` shows the lost write.

Working this out showed a second case, which needs no flag. The only survivor runs on a copy of a
disk, and the original is cut off with the two lost nodes. Those never hear of the copy, so the
three pass each other's ban checks. `TestARangeWhoseSurvivorIsACopyStopsBeforeItIsRebuilt` shows it.
A survivor that has not heard all its lost peers since it started therefore causes the wait too.

## Options

Only the last was built. The others were weighed on paper.

| option | why not |
|---|---|
| Remove the flag | At full size, up to one in eight triples of nodes holds all of some range. Those keys would be out of use for good. |
| The coordinator's word for every request | It needs no clock, but it puts all storage traffic on the machine that hands out timestamps. |
| One outside node's word for every request | That node may be cut off and given up with the rest. |
| A lease from the coordinator alone | Every range would stop in every long outage of the coordinator. |
| A lease in the oracle's time, checked against each request's timestamp | It needs no clock of the node's, but raw requests have no timestamp. |
| A lease from the coordinator or a majority of nodes | It rides through more, but fails when three of five nodes are given up. The coordinator would also have to know how old each lost node's list is. |
| **A lease from the coordinator or all nodes that were up** | Chosen. One survivor is enough to end it. |

## Prices

- If no node reaches the coordinator and one node is silent, all ranges stop within 20 s. Before,
  only that node's ranges did. No transaction can begin in an outage of the coordinator in any case,
  so this is felt by raw clients, and where gateways reach the coordinator but no storage node does.
- Each node makes one more call every 5 s, and the cluster fetches about five lists of nodes a
  second. At 320 nodes that is 69 calls a second, by calculation.
- A request reads the clock once more, and so does the answer to a probe.
- A change of leader begins the 25 s again.

We first meant every node to call the roll. At 1,000 nodes that would open a million connections in
each outage, so only the node with the lowest ID calls it, and the others take over its lease.

## What is still assumed

The lost machines' clocks run, and some node that they knew to be up is left. Without a message
from outside the range for every request, nodes that were all suspended with their clocks cannot
know that time has passed. Rebuilds that have a survivor assume neither.

A stolen `store` certificate can lend a lease to nodes that were given up. It can also register a
node that answers no roll call, and so stop all ranges 20 s into an outage of the coordinator.

Neither the models nor the simulators cover a rebuild.
