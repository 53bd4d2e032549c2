# Limited copysets against free placement

**Summary.** With 640,000 ranges placed freely on 320 nodes, three nodes that die at once have an
11% chance of holding all replicas of some range. We built the known remedy, which confines ranges
to a few sets of nodes (copysets), and we still chose free placement. Copysets cut that chance to
0.13% or less, but a dead node's repair then took at least 701 s instead of 157 s, where five
minutes are allowed.

A copyset is a set of three nodes that holds all replicas of a range. With free placement, one such
set in nine is in use. Using few sets makes it far less likely that three deaths lose anything. But
a dead node's ranges then have few sources and few targets, so its repair is slow.

Both were built. Commit ececeed lays ranges out on N sets for each node. To keep the sets few, it
repairs all ranges that have the same two survivors onto one replacement node. The scenario is
`cluster --copysets N --load 0 --disk-gb 2000`, `kill --node 7`, `expect repaired`, with seed 1 and
the default budgets of the time, which allow no repair in less than 140 s.

| sets for each node | sets in all, after the repair | time to repair | chance that three deaths at once lose a range | ranges that are then lost | chance that three deaths in a row lose a range, over that of free placement |
|---|---|---|---|---|---|
| 1 | 118 | 15,199 s | 0.002% | 5,400 | 0.2 |
| 4 | 692 | 3,870 s | 0.013% | 920 | 0.1 |
| 16 | 3,412 | 1,931 s | 0.06% | 190 | 0.1 |
| 64 | 7,198 | 701 s | 0.13% | 89 | 0.06 |
| **free** | **596,063** | **157 s** | **11%** | **1.1** | **1** |

The number of sets and the time to repair are measured, and the rest is calculated from them.

- The chance for three deaths *at once* is the number of sets in use, over all 5.4 million possible
  sets of three nodes.
- Three deaths *in a row* are independent, and each comes before the first has been repaired. Their
  chance is proportional to the number of sets, times the square of the time from a death to the end
  of its repair. That time includes the wait of 300 s before a repair begins.

The runs with 4 and 16 sets ended with more sets than they were laid out on, because balancing moved
ranges freely in them. Replacement nodes were picked by a hash, with no regard for their load. With
free targets, so that only the sources were limited, the run with 16 sets took 1,060 s.

**Copysets win on the chance of any loss,** and by more than I had guessed. I expected that the slow
repair would cancel the gain for independent deaths. But the fixed wait before a repair takes away
much of a fast repair's advantage.

Copysets trade frequent small losses for rare large ones. So the expected number of ranges that
three deaths at once lose is the same for all layouts. For three deaths in a row, it is 5 to 1,150
times higher with copysets.

**We keep free placement,** for three reasons:

- No layout of copysets that we tried comes near the five minutes that a node's repair may take.
  While a range lacks a replica, one more death stops it. That needs only two deaths, not three, and
  is by far the likelier harm.
- Three nodes that die at once are mostly in one rack or one zone. Replicas are already spread over
  racks and zones, so those deaths lose nothing.
- Balancing, hot spots and placement rules each need to move single replicas, and every such move
  makes a new set.

An operator may fear a power cut after which 1% of all disks do not come back. That operator should
set a rule of five replicas for the data that matters, or reconsider this decision with about 64
sets for each node.
