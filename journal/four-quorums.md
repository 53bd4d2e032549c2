# Judging four quorums together

**Summary.** Service needs a quorum of members, of each range's replicas, of the roll's keepers and of each node's notaries. `status` counted two of them, and maintenance one. In uneven
racks the last two could sit where the first two did not, so a rack that was called losable stopped everything. Package `outage` now judges all four, and the choosers place keepers and
notaries so that they outlast whatever three replicas do. That holds in every layout of three to seven nodes. The price is fewer keepers and seats in uneven clusters.

## Who asks what

| who | asks `outage` about |
|---|---|
| `status` and `meridian_zone_needed` | Keepers and notaries, without each zone or rack, or any few nodes. `status` asks about the members too. |
| `maintenance start` | Each range, with the links that are known to be cut. It then waits until the keepers and notaries can do without the nodes. |
| The planner | Whether a removal or a promotion would spoil a maintenance. |
| The chooser of keepers | Which zones and racks have half or more of them. |
| The chooser of notaries | Whether the owner would pause without the nodes in maintenance, or without another zone or rack. |

`status` still counts the replicas with its own tally, which judges all zones in one pass over millions of ranges. It demands that the voters all hear each other, which is stricter than `outage`.

## Choices

These were weighed on paper, unless a test is named.

| question | chosen | rejected |
|---|---|---|
| How many keepers must be left | Over half. | Half. That settles a roll, but any pause or election can leave the log unproven, which needs more. |
| Which of two zones gets most keepers | The one that holds over 55% of all replicas, since some range needs it anyway. Without such a one, each gets half if that costs one keeper. | Reading the rules, which need not name a zone. The zone with more nodes, which is what stopped the cluster. |
| How the roll learns of that zone | From the leader's memory. A new leader keeps the present keepers until it has looked. | A record in the log, which is a new format. |
| Three seats in place of five | Only if that spares the owner a pause, and never to outlast the place that has most replicas. | Whenever five have a majority somewhere. Three allow for no old disk, and five replicas would no longer outlast two nodes. |
| Keepers in maintenance | One stays, if the others would need some place without it. | All stay, and may then be half. None stays, which gave one zone most keepers. |
| Seats in maintenance | They move only if a majority would go. | All move, which changes most seats twice in each step of a rolling upgrade. |
| Maintenance that needs seats to move | The command waits, as it does for leaders. It is refused if fewer than two nodes would be left to keep the roll. | Refusing until they have moved. They move only because maintenance has begun. |

## What went wrong on the way

- **A pause must rank above too much load.** Otherwise a large zone's owners fill the only nodes that a small zone's owners can use. With that order, `TestTheLoadIsEvenHoweverTheNodesJoin` found a notary of 13 nodes,
  because its other owners were not looked at again. They now are.
- **Fewer keepers made a death slower to mend.** In racks of 2+1+1, the dead keeper kept its rack's seat for 10 s, although its neighbour answered. We saw that by reading. A silent keeper now yields at its first failed call.
- **We weighed only three replicas.** A rule of five for some keys then [stopped at two deaths](bugs/five-replicas-stop-at-two-nodes.md), since its rack was not the main one.

## Costs

- Racks of 4+1+1 or 2+1+1 have three keepers, where they had four. Two keepers that die within about 15 s of each other, in different racks, now stop the roll there. Three replicas do not outlast that either.
- The nodes of the small racks in 4+1+1 have three seats, which allow for no notary with an old disk. While the large rack is down, they need the coordinator's log for each write, as a cluster of three does.
- With two equal zones that both hold majorities, or with half of the keepers in each, `status` calls neither losable.
- Nothing was added to the path of a timestamp or a commit.

## What is left

- Seats do not shrink merely because a notary is dead. In zones of 2+2+1 with one node dead, the loss of the other large zone would pause a node, and `status` says so until the dead one returns or is removed.
  Shrinking would give up the allowance for an old disk during every reboot, which is when disks are put back.
- A node that loses most of its notaries at once still pauses for 7 to 12 s. In a sound cluster, that now takes faults in two places. Most of the pause is the 10 s before the coordinator takes the notaries for dead,
  and goes on without their word. We did not shorten that: they then count as lost disks, so a plain restart of a few processes would erase the evidence against an old disk.
