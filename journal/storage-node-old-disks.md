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

**A choice against safety, stated.** After a reboot, a range waits for all its other nodes to vouch, but for 60 s at most.
Waiting for ever would be exact, and would turn one dead node plus one reboot into an outage that only an operator could
end. To lose a write this way takes a rollback, a reboot, and a minute's absence of every node that remembers, all together.
