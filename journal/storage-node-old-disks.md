# A storage node's old or empty disk

**Problem.** P7 for 6,000 Raft groups at once. The coordinator's way, to rejoin under the same ID once there is evidence,
would be needed for each range, and its copies would be outside the planner's budgets.

**Chosen: never under the same ID.** A node that has forgotten becomes a new node, and the old one is repaired like any
that died. No voter ever has amnesia, so there is no recovery protocol to get wrong. The price: a disk that is ten
seconds old is copied in full. It also makes a false alarm expensive, so detection compares exact counts and never times.

**Detection** is one count of synced writes for the whole node, kept by the machine's mark and by every node that it talks to.
`docs/storage-node.md` says what that can and cannot expose.

**What failed.** At first a node stored what it had heard with its next synced write, whenever that came. A test stopped a
leader just after a commit, and rolled back and rebooted the follower: the leader had forgotten the follower's count, and
vouched for the old disk. Now a leader syncs the batch in which it applies a commit. That is a third sync on a write's path.
One bank worker on 6 nodes, alternately, on a shared machine with a load average of 170, where a sync took 0.3 ms:

| p50 of a transfer | first run | second run |
|---|---|---|
| with the sync | 14.1 ms | 14.7 ms |
| without | 13.1 ms | 14.4 ms |

**A loss that was only a mistake.** An empty directory made its address's node lost for good. Two disks that were not mounted
at a reboot thus stopped their shared ranges, and the right disks were set aside when they came back. We weighed refusing the
second empty node, as `node remove` refuses. But that rests on the view being current, still gives up the first disk, and keeps
out nodes whose disks are really gone. Instead the verdict can now be undone until the node is removed. That needs no new
argument: the stand-in had another ID and cast none of its votes, so to Raft the node was only away, and its disk is judged as
at any start. Two drills bring back right disks, and an old one.

That was not enough, and three nodes could not show it. With eight, the independent check saw balance fill both empty stand-ins
within 4.5 s, from ranges that had nothing on the missing disks. Going back then stopped four ranges. Stand-ins fail together, so
now they get fewer than half of a range's replicas until their predecessors are removed (`planner/testdata/stand-ins`).

- Keeping only balance off them would not do: repair, heat, merges and operators also pick targets.
- Allowing a second one as a last resort fails in the likeliest case, a rolling reboot of three nodes. So there is no exception,
  and the price is ranges that stay short in a cluster which has already lost others: 23 beside 177 in that transcript.
- One stand-in a range, whatever its size, leaves five replicas on five nodes unrepaired after two wipes.

Two limits remain. A predecessor whose ranges could all be repaired is removed, in a small cluster within seconds, and going back to
its disk after that is one more wipe. And with three disks of five replaced at once, the repairs can wait for each other until one
predecessor is removed by hand.

**A choice against safety, taken back.** After a reboot, a range first waited for its other nodes to vouch for 60 s at most,
so that one dead node plus one reboot would not be an outage that only an operator can end. A review turned that into a lost
write: a rollback, a reboot, and a minute's absence of the one node that remembered. A restart during the wait did the same
at once, because the count had grown past the remembered one. P7 has no time limit, so now there is none: the range waits
until that node returns or is removed, as the members do, and the count that is judged is the one at which the doubt began.
The price is that outage, for the ranges that the two nodes share.
