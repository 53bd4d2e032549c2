# A storage node that half works

**The problem.** A node counted as sound for as long as it was heard. Independent checks, by models, showed nine ways in which one that half worked cost more than a dead one.
The simulator saw none of them, because it mends every fault before it judges.

**The choice.** Where a node can know of its own trouble, it exits, since the cluster already does without dead nodes. Where it cannot, its peers judge it by its work.

| trouble | who notices | what follows |
|---|---|---|
| [A full disk](bugs/full-disk-node-spins.md), [a read error](bugs/copy-hides-read-error.md), [a bad block](bugs/bad-block-forgotten.md), [deleted tables](bugs/deleted-tables-count-as-sound.md) | the node, under Pebble | It exits, and starts only once the trouble is over. |
| [A hung disk](bugs/hung-disk-not-repaired.md) | its peers, by its loop's silence | It counts as dead after 3 s. |
| [A log not yet applied](bugs/leader-handed-to-unapplied-node.md) | its leaders, by its answers | It is pending, and does not lead. |
| [Missing replicas](bugs/ready-without-split-off-replicas.md) | the coordinator | It is not ready. |
| [A slow link](bugs/large-puts-never-land.md), [a dead connection](bugs/dead-node-connection-not-redialled.md) | the sender | Entries yield to other messages, and the kernel gives the connection up. |

**Considered, and not built.**

- Replacing only the replica that has a bad block. A table holds many ranges, and compactions would go on meeting the block.
- Pausing between failed flushes. The loop would still hang once four memtables were full.
- A second connection for large entries. Small appends would overtake large ones, and Raft would send those again. With all appends on it, every busy pair of nodes would need twice the connections.

**The test.** `TestSimulatorWithAnAilingNode` plays each seed with one node dead, and then hung, slow, full, unreadable, without its tables, and slow to apply. A planner that knows
nothing keeps offering it every range. Its replicas must be reported within 15 s, and every key must then take each write within 3 s. Four mutants take one remedy away each.
Its first version failed for hung nodes through its own fault: the simulator's clients send some requests to any node that claims to lead, and waited there.
Later, one node rightly stayed sound, because the simulated disk brought its deleted tables back at its restart. The deletion is now synced. The first guess, a compaction, was wrong.

It also found a stall of over 3 s beside a slow node. That node had been told to take a range over, and asked for votes 20 s later. Both others refused it for its short log, campaigned at the
same moment, and split the vote. Voters that have refused a candidate now campaign 300 ms apart.

It has no slow links and no real planner. Nor does it have a disk that is only somewhat slow, which the planner handles by the node's own score.

**Still open: the check's `hung-disks`.** It freezes the disk of a node that leads every range, twice, and allows a register 5 s without a write. These are the longest gaps, from one run for each cell:

| four cores of a shared machine | before these fixes | after |
|---|---|---|
| for that run alone | 3.3 and 4.5 s | 3.4 and 4.3 s |
| saturated by both runs and a simulator | 10.2 and 9.4 s | 7.1 and 4.4 s |

So it still fails on starved cores, and has little room on idle ones. There its writers wait out 1 s at the hung node several times, and seem not to turn to the followers, so an idle range waits until that node counts as dead.
The lone run after the fixes also failed later, with a gap of 5.7 s while a member's disk hung. That gap began 7 s after the fault, when both other members called their own disks slow, so the machine's shared disk probably stalled.
