# Quiescing idle ranges

**Summary.** A storage node holds 6,000 replicas, nearly all idle, and must do so in 200 MB and 5%
of a core, whereas ticking all their Raft groups takes 39%. An idle range therefore quiesces: it
drops its Raft state machine and sends no messages, and nodes detect failures by pinging each other
instead. An idle node then used 0.6 to 0.8% of a core and 58 to 66 MB.

> **Changed since.** The evidence that [`status`](status.md) needs has added about 1% of a core.
> Older commits say that a quiescent range *sleeps*.

All figures are from one shared 32-core machine, whose load average was between 50 and 180. CPU is
the kernel scheduler's own count for the process, over 10 s. The first three rows had 6 nodes and
12,000 idle ranges.

| case | CPU of one node, as a share of a core | resident memory of one node |
|---|---|---|
| every Raft group ticks, with a heartbeat every 300 ms | 39% | 115 to 119 MB |
| quiescent, with no Raft state machine | 0.6 to 0.8% | 58 to 66 MB, of which 24 MB are not the binary's own pages |
| quiescent, 5 s after another node's death (the worst seen) | 2.0 to 3.1% | 85 MB at the peak |
| 320 nodes and 640,000 ranges, seconds after starting | 1.9 to 3.2% | 78 MB, with 166 open files |

The first row is the same code with the call that quiesces a leader disabled (then `rest`, in
`tickLeader`).

**A wrong guess.** We expected that memory would be the reason to drop the state machines, but they
would have fitted. It is CPU that rules out ticking, so a group that is kept but not ticked would
have done too. That was not built. Dropping the state machines halves the memory, and lets a restart
and a wake share the same code.

## Waking a leader

etcd's Raft cannot be restored in the state of a leader. An election at each wake would cost two
more round trips and two more synced writes before the first request, and each would make a new term
to report to the coordinator. Instead the node replays the election that it has already won, in the
same term (`resume`).

That is safe only if the leader's disk holds every entry that it has ever sent. Otherwise it could
write a different entry at the same index in the same term. So a leader never sends an entry before
it is on its own disk, and we give up the usual optimisation of sending while syncing.

## Reading without waking

Raft's `ReadIndex` needs running groups on a majority of the nodes. Its counter also starts again
with each rebuilt state machine, so a late answer to an old read could confirm a new one. Reads
therefore ask the other replicas for their terms with a message of their own
(`internal/store/read.go`), which a quiescent replica answers from memory.

## Noticing that a node has died

Each pair of nodes that share a range has one link, which is pinged every second. We timed how long
it took until the coordinator showed new leaders for all 2,000 ranges that a node had led. When the
node was killed, that was 0.58 s with 6 nodes, and 0.44 s with 320 nodes. When it was frozen, it was
3.4 s.

With free placement, a node would ping 319 others. The lab's initial layout bounds that, by giving
each leader only a few sets of partners. The figures above had 16 sets, which left too few sources
to repair a node in five minutes. The layout now has 24 sets, and so at most 144 partners for a
node. When 80 idle nodes all share ranges, each takes 1.3 to 1.4% of a core.

A node that was frozen, or cut off in one direction, cannot know that its peers took it for dead. So
a peer that missed it tells it so when it returns, and all ranges that the two share then check who
leads them.

## What failed: an overloaded machine

320 nodes once started in about 15 s. Twice they did not start, when other work left only about 7 of
the 32 cores idle. Starved nodes took each other for dead, each such mistake woke ranges, and that
made more load. Each node grew to between 60 and 85 MB of its own memory, and used up to 8% of a
core. The coordinator also rejected reports of ranges whose nodes had not yet registered, and those
reports were sent again every 2 s.

We made three changes. Quiescent ranges are woken only as fast as the awake ones finish. The timeout
for a peer grows with every false alarm, by up to 15 s. And such reports wait. In the same
conditions, nodes then stayed at 43 MB and 3 to 4.6% of a core. But the cluster still did not form
within 50 s, because the members were starved too. The pings of 320 nodes need several cores of
their own.

## A removal that was missed

`kindPresumedDead` turned out not to be enough, because it is sent once and can be lost.
[getting-through-ci.md](getting-through-ci.md#the-replica-that-stayed) has the case and its remedy.
