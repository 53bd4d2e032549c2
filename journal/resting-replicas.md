# Resting replicas: what an idle or restarted storage node costs

An idle node looked at every replica four times a second, and a restarted one wrote a new entry to every range, so 320 nodes of 6,000 replicas did not fit one machine.
Now only replicas that may have changed are looked at, and ranges that find themselves unchanged stay quiesced.
A node with 24,000 replicas idles at 0.9% of a core, where it took 7.6%.

The rules are in [resting.go](../internal/store/resting.go), [following.go](../internal/store/following.go) and [unchanged.go](../internal/store/unchanged.go).

## Options

| question | chosen | rejected, and why |
|---|---|---|
| How a change is noticed | Whatever works on a replica stirs it, and it is asked until it can rest. The simulator compares the result with a full scan. | A hook at each assignment. There are over twenty, and the next one would be forgotten. |
| Lists of followed ranges | A digest, once the peer has said that it holds the list | Differences. They need an order of messages, which a link that reconnects does not give. |
| After a restart | A list of terms and last indexes for each peer | One digest for each peer. A single busy range would spoil it, and the list takes about 10 bytes a range, once. |
| When to ask | While the replicas wait for their turn to be woken | Before waking any. A peer that does not answer would then delay every range. |
| Slow nodes | None counts as slow while over two fifths are | A third. One slow zone of three would then keep its leaders. |

## Figures

These are single runs on three cores of a crowded machine, which the members shared. There was no TLS, the data was in memory, and the ranges were empty.

| nodes | replicas on each | figure for one node | before | resting alone | both changes |
|---|---|---|---|---|---|
| 6 | 24,000 | % of a core when idle | 7.6 | 0.88 | |
| 6 | 24,000 | kB sent a second when idle | 61 | 2.6 | |
| 6 | 24,000 | processor seconds for a power cycle | 6.5 | 5.4 | |
| 32 | 6,000 | % of a core when idle | 3.05 | | 0.83 |
| 32 | 6,000 | processor seconds in the 52 s after a power cycle | 3.1 | | 1.2 |

320 nodes of 6,000 replicas were started once, on 28 cores of a quiet machine. They idled at 3.1% of a core each, with no election and no move. The run does not show
when all ranges were served: `status` kept a count from amid the first reports for over a minute, which is mended too. It was cut off early in its power cycle.
**So the full size is not yet shown to recover.**

## What went wrong on the way

- **A follower that had missed its removal stayed for ever.** Its former leader shared no range with it any more, had dropped its list, and sent it nothing that
  would say so. Two old tests caught that. An unknown digest is now answered.
- **The power cycle seemed to take 52 s with and without the changes.** That was `status`. One count of the ranges took 2 s on the starved cores, and was reused
  for 20 times as long. A count that leaves ranges unknown is now reused for 3 times as long.
- **The simulator never asked whether a range was unchanged,** since its nodes have about four ranges, and wake them at once. One test now makes them wait.

## What is open

- Each peer still costs pings and two sockets, and the planner does not prefer a node's existing peers.
- Spin's models have no quiescence, and so neither change is in them.
- The rule for slow nodes has a unit test, and its gain was not measured.
