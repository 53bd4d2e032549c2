# Copy slots that follow a range's size

**Summary.** A node ran four copies at once, each at a quarter of its budget. A copy holds its rate for about 0.7 s longer than it sends, so a rack of 4 MB ranges took 4.9
times its bound. A node now has 64 slots, and a copy takes only enough to last 4 s, if others wait and both nodes have shown that they keep up.

## The designs

The simulated figures are seconds to repair a rack of 2 of 12 nodes, with reports up to 0.5 s late. The first three rows move 29 GB, and their bound is 35 s.

| ranges | hardware, MB/s | four slots | slots by size, with a window (chosen) |
|---|---|---|---|
| 96 MB | 100 | 44 | 44 |
| 16 MB | 100 | 63 | 48 |
| 4 MB | 100 | 145 | 50 |
| 16 MB | 30 | 112 | 104 |
| 20 MB | 8 | 311 | 311 |
| 4 MB | 8 | 210 | 212 |
| 4 MB | one node at 1 | 199 | 81 |

It took three tries.

1. **Slots by size alone.** A lone copy of 4 MB then took 3 s, where it had taken 0.2 s, and so did each step of a small drain or merge. So a copy takes more slots if few wait at its source.
2. **That, on slow hardware.** With links at a tenth of the budget, twenty copies shared each node, and all were late. Nodes were blamed in turn: one node's repair took 448 s in
   place of 195 s, with 925 copies given up. Longer deadlines would have found a single slow node minutes later.
3. **A window for each node,** as in TCP's slow start. It begins at four copies, quadruples in each round of prompt ones, and halves for a slow one. I first let any prompt copy open it, and
   a few tiny moves for balance then opened it on slow hardware. So it opens only while it is mostly used, and closes while the node is idle.

A node says in its heartbeat how many copies it can run. Nodes of 0.2.0 and of PD's protocol say nothing, and keep four. A list of over 16 inherited copies is left out, because
a leader of 0.2.0 would read only the first 16. The new leader then takes that node's budget to be in use, for the few seconds that small copies last.

## On real processes

This is `meridian-lab bench repair --stores 12 --racks 6 --faults rack --budgets on --rate 50`, which loses 14.4 GB and has a bound of 18 s. The cluster had ten cores of a
crowded machine, at a raised priority. Each row is one run, with every balance checked. The last column is noisy: with no fault it varied from 0.7 to 2.2.

| ranges | times the bound before, with a quarter of a core for each node | now | copies at once | transfers' p99, times the quiet one |
|---|---|---|---|---|
| 96 MB | 1.17 | 1.27 | 40 | 1.6 |
| 16 MB | 1.34 | 1.22 | 212 | 1.8 |
| 4 MB | 4.9 | 1.43 | 640 | 4.2 |

The goals were 1.25 and 2. A move costs the nodes about 20 ms of processor time in all, with a flat profile: three changes of membership, a connection, and the notaries' rounds. So
with a quarter of a core each, ten nodes made only 109 moves a second, where 4 MB ranges need 200. That took 1.8 times the bound.

## The slow first seconds

They are the throttle's. Copies begin at half their rate, which costs about 0.6 s. And if clients' latency rises by 40%, as it does on crowded cores, a trial runs the copies at an eighth
for 2.5 s, once or twice. That is a sixth of a repair of 18 s, and nothing beside one of ten minutes. It stays, since it is what protects the clients.
