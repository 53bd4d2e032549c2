# A storage node's old or empty disk

**Summary.** A storage node that returns with an old or empty disk has forgotten votes in 6,000 Raft
groups at once, and must not vote in any of them (promise P7). Such a node never rejoins under its
old ID: it becomes a new node, and the old one is repaired like any that has died. No recovery
protocol is needed, but a disk that is only ten seconds old is copied again in full.

> **Partly replaced.** That choice stands, but [incarnations](storage-node-incarnations.md) have
> replaced the way of detecting an old disk that is described here.

At the time, a member of the coordinator rejoined under the same ID, once the others had given it
what it had forgotten. A storage node would have to do that for each range, and those copies would
be outside the planner's budgets. With a new ID, no voter ever forgets anything. But a false alarm
is expensive, so detection compares exact counts, and never times.

## Detection

A node kept one count of its synced writes. A rollback marker in its machine's memory remembered the
latest count, and so did every node that it talked to. A disk with a lower count than one of those
is old. After a reboot the marker is gone, so the node's peers must verify the disk. [The storage
node's guide](../docs/storage-node.md) says what can and cannot be exposed.

**What failed.** At first a node stored the counts that it had heard along with its next synced
write, whenever that came. A test stopped a range's leader just after a commit, and then rolled back
and rebooted the follower. The leader had forgotten the follower's count, and verified the old disk.
Now a leader syncs the batch in which it applies a commit, which is a third sync on the path of a
write.

We measured that with one bank worker on 6 nodes, in alternating runs. The machine was shared, with
a load average of 170, and a sync took 0.3 ms.

| median time of a transfer | first run | second run |
|---|---|---|
| with the third sync | 14.1 ms | 14.7 ms |
| without it | 13.1 ms | 14.4 ms |

## A disk that was only not mounted

A node that started with an empty directory made the previous node at its address count as lost for
good. So two disks that were not mounted at a reboot stopped the ranges that they shared, and the
right disks were set aside when they came back.

We weighed refusing the second empty node, as `node remove` refuses a removal that would stop a
range. But that relies on the range map being current, it still gives up the first disk, and it
keeps out nodes whose disks really are gone.

Instead the loss can now be undone, until the old node is removed. That needs no new argument for
safety. The empty node, which we call a *stand-in*, had another ID and cast none of the old node's
votes. So to Raft the old node was only away, and its disk is judged as at any other start. Two
tests on real processes bring back the right disks, and an old one.

That was not enough, and a cluster of three nodes could not show why. With eight nodes, the
independent check saw balancing fill both empty stand-ins within 4.5 s, with ranges that had never
been on the missing disks. Going back to the right disks then removed both stand-ins at once, which
stopped four ranges.

Stand-ins fail together. So they now get fewer than half of any range's replicas, until their
predecessors are removed (`internal/placement/planner/testdata/stand-ins`). We rejected three other
rules:

- *Keep only balancing away from stand-ins.* Repairs, moves for load, merges and operators also pick
  targets.
- *Allow a second stand-in as a last resort.* That fails in the likeliest case, a rolling reboot of
  three nodes. So there is no exception. The price is that some ranges stay short of a replica in a
  cluster that has already lost other ranges: 23 beside 177 in that transcript.
- *Allow one stand-in for each range, however many replicas it has.* Five replicas on five nodes
  would then stay unrepaired after two disks were wiped.

Two limits remain. Once all of a predecessor's ranges have been repaired it is removed, which takes
seconds in a small cluster. Going back to its disk after that amounts to wiping one more disk. And
if three disks of five are replaced at once, the repairs can wait for each other until one
predecessor is removed by hand.

## A choice against safety, taken back

After a reboot, a range at first waited at most 60 s for its other nodes to verify the disk. We did
not want one dead node and one reboot to be an outage that only an operator can end.

A review turned that into a lost write. It took a rollback, a reboot, and a minute's absence of the
one node that remembered the higher count. A restart during the wait lost the write at once, because
the node's count had meanwhile grown past the remembered one.

P7 has no time limit, so the wait now has none. The range waits until that node returns or is
removed, as the members did. And the count that is judged is the one that the disk had when it
became unverified. The price is that outage, for the ranges that the two nodes share.
