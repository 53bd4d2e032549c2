# Sleeping ranges

**Problem.** A node holds 6,000 replicas, nearly all idle, and must do so in 200 MB and 5% of a core.

All figures are from one shared 32-core machine whose load average was between 50 and 180. CPU is the scheduler's
own count for the process, over 10 s.

| 6 nodes, 12,000 ranges, idle | CPU a node | resident |
|---|---|---|
| every Raft group ticking, heartbeat every 300 ms | 39% | 115–119 MB |
| sleeping, no Raft state machine | 0.6–0.8% | 58–66 MB (24 MB of it not the binary's own pages) |
| sleeping, 5 s after a node's death (the worst seen) | 2.0–3.1% | 85 MB at the peak |
| 320 nodes, 640,000 ranges, seconds after starting | 1.9–3.2% | 78 MB, 166 open files |

The first row is this code with the call of `rest` in `tickLeader` disabled. The guess was that memory would be the
reason to drop the state machines. It was wrong: they would have fitted. CPU is what rules out ticking, and a group
that is kept but not ticked would have done too. That was not built. Dropping them halves the memory, and makes a
restart and a wake the same code.

**Waking a leader.** etcd's Raft cannot be restored as a leader. An election at each wake would cost two more round trips
and two more synced writes before the first request, and a new term to report each time. Instead `resume` replays the
election that was won, in the same term. This is safe only because a leader never sends an entry before it is on its
own disk, so the usual trick of sending while syncing is given up.

**Reading without waking.** Raft's `ReadIndex` needs live groups on a majority, and its counter restarts with each
rebuilt state machine, so a late answer could confirm a new read. Reads therefore ask for terms with a message of their own
(`read.go`), which a sleeping replica answers from memory.

**Noticing deaths.** One link for each pair of nodes, pinged every second. Time until the coordinator showed new leaders for all
of a node's 2,000 ranges: killed, 0.58 s (6 nodes) and 0.44 s (320 nodes); frozen, 3.4 s. With free placement a node would ping
319 others; the layout bounds that with a few sets of partners for each leader. It had 16 sets (the figures above), which
left too few sources to repair a node in five minutes. It now has 24, and so at most 144 partners: 80 idle nodes that all
share ranges take 1.3–1.4% of a core each.

A node that was frozen or cut off one way cannot know that it was missed. So the node that missed it says so when it
returns, and all their shared ranges check how they stand.

**What failed: an overloaded machine.** 320 nodes started in about 15 s once, and then twice did not, with other work leaving
about 7 of the 32 cores idle. Starved nodes took each other for dead, each mistake woke ranges, and that was more load:
nodes grew to 60–85 MB of their own and up to 8% of a core. Rejected reports of ranges on nodes that had yet to register were
also sent again every 2 s. Now sleepers are woken only as fast as the awake ones finish, patience grows with every false
alarm (by up to 15 s), and such reports wait. In the same conditions nodes then stayed at 43 MB and 3–4.6%, but the cluster
still did not form within 50 s: the members were starved too. The pings of 320 nodes need several cores of their own.
