# Takeovers with 640,000 ranges

These runs support [the takeover](../takeover.md).

These are from before the changes in [after-the-election](../after-the-election.md), which found
where the time went.

The command was `meridian bench failover --kinds leader-killed --ranges 640000`, with the same
probes added to a3ea655. Each cell is the worst fault of one run. **The targets of 300 ms for the
p99 and 100 ms for a route are missed. That of 1 s for a complete range map is met on the EPYC, but
not the aim of 200 ms.** In the final runs the new term began 28 to 51 ms after the kill, and under
2,400 ranges reported. Where the other 200 to 450 ms go is not known. The benchmark's simulated
storage nodes and the probe share one process, whose cores the load also uses, so some of it may be
theirs.

| setting | code | faults a run | p99 normal after, ms | route wait, ms | range map complete, ms |
|---|---|---|---|---|---|
| 32-core EPYC at peak | a3ea655 | 1 | 532 | 1,280 | 20,630 |
| | a3ea655 | 1 | 1,445 | 1,601 | 14,304 |
| | a3ea655 | 1 | 145 | 1,491 | 14,778 |
| the same, the final code, run later and not alternately | new | 4 | 736 | 192 | 346 |
| | new | 4 | 572 | 339 | 377 |
| | new | 4 | 852 | 416 | 486 |
| the same, earlier code, with no wait for loading members | new | 5 | 958 | 3,721 | 2,858 |
| | new | 5 | 1,005 | 3,299 | 2,444 |
| 8-core machines, 100,000 timestamps a second | a3ea655 | 3 | 2,223 | 3,121 | 5,212 |
| | a3ea655 | 3 | 2,109 | 3,704 | 5,491 |
| | a3ea655 | 3 | 2,130 | 2,913 | 4,857 |
| | new | 6 | 3,278 | 708 | 1,434 |
| | new | 6 | 3,088 | 501 | 751 |
| | new | 6 | 2,865 | 589 | 691 |

A third run of the earlier code timed out while its host was short of processor time. The runs on
the 8-core machines ran side by side, one on each. In all but the final runs the simulated nodes
still dialled the dead member many times a second, which has since been mended.

After 1,000 handovers in 63 s, with 640,000 ranges on 40 nodes, the three members' live heaps were
243, 242 and 239 MB. They had been 247, 237 and 238 MB before.
