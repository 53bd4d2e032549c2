# Limited copysets against free placement

**Problem.** With 640,000 ranges placed freely on 320 nodes, one set of three nodes in nine holds all replicas of
some range. Keeping ranges on few sets makes three deaths at once far less likely to lose anything. But a dead node's
ranges then have few sources and few targets, and its repair is slow.

Both were built. Commit ececeed lays ranges out on N sets for each node, and repairs all ranges with the same two
survivors onto one heir, so that the sets stay few. The run is `cluster --copysets N --load 0 --disk-gb 2000`,
`kill --node 7`, `expect repaired`, seed 1, with the default budgets, which allow no less than 140 s.

| sets for each node | sets in all, after the repair | repair | three at once lose a range | ranges that they then lose | three in a row, against free |
|---|---|---|---|---|---|
| 1 | 118 | 15,199 s | 0.002% | 5,400 | 0.2 |
| 4 | 692 | 3,870 s | 0.013% | 920 | 0.1 |
| 16 | 3,412 | 1,931 s | 0.06% | 190 | 0.1 |
| 64 | 7,198 | 701 s | 0.13% | 89 | 0.06 |
| **free** | **596,063** | **157 s** | **11%** | **1.1** | **1** |

The first two columns of figures are measured, and the rest follow from them. "At once" is the sets over all 5.4 million
sets of three. "In a row" is three independent deaths, each before the first is repaired: it goes with the sets times
the square of the time from death to repair, which includes the wait of 300 s. The counts for 4 and 16 are higher than
the layouts' own, because balance moved ranges freely in those runs, and the heirs are picked by a hash, with no care
for load. With free targets, and only the sources limited, the 16 took 1,060 s.

**Copysets win on the chance of any loss**, by more than I had guessed: I expected the slow repair to cancel the gain
for independent deaths, but the fixed wait before repair takes much of the advantage of a fast one away. The expected
number of ranges lost to three deaths at once is the same for all, since copysets trade frequent small losses for rare
large ones; for three in a row it is 5 to 1,150 times higher with copysets.

**We keep free placement**, because:

- No copyset layout tried comes near the five minutes that a node's repair may take, and while a range is short one more
  death stops it. That needs two deaths, not three, and is by far the likelier harm.
- Three deaths at once are mostly one rack's or one zone's, and the spread over labels already makes those harmless.
- Balance, heat and rules each want to move single replicas, and every such move makes a new set.

A cluster that fears a power cut after which 1% of all disks do not come back should use five replicas for what matters,
by a rule, or reconsider this with about 64 sets for each node.
