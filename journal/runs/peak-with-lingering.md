# The peak with lingering and datagram lookups, against 0.2.0

**Summary.** Lingering and cheaper lookups lower the median by about a quarter, and leave the p99 where it was, because spells decide it. A spell is no rarer than in 0.2.0, and may be
commoner. A trial that holds TCP copies back while a gateway is paced had no long spell in nine periods, so that is the next change.

## Conditions

```sh
meridian-lab bench all --brief --ranges 200000 --duration 10s --events steady,steady,leader-frozen,leader-killed
```

That is the target's load of timestamps and lookups, with a twentieth of its ranges, under TLS on an EPYC VM of 32 cores. Each build ran its own servers and client under
[the same generator](../load-generator.md). The four builds took turns, three times. **The host was noisy:** it withheld over 0.2 cores in 31 of the 36 periods without a fault, and up to 1.5.
None of 920 million answers was wrong.

| build | what it is |
|---|---|
| 0.2.0 | 34cd99f6 |
| lingering | 41e23461, with lingering and with lookups as datagrams, in ticks |
| lookups over TCP | The same, with `TRIAL=tcplookups` of [this patch](spells/late-copies.patch) |
| late copies | The same, with `TRIAL=latecopies`: while the last answer had an interval, no Ask is copied to TCP before 250 ms of silence |

## Nine periods of 10 s with no fault, in ms

| build | p99 of each, in order of size | longest wait | median of the medians |
|---|---|---|---|
| 0.2.0 | 29, 34, 34, 36, 72, 95, 196, 209, 397 | 1,055 | 7.9 |
| lingering | 16, 21, 28, 36, 103, 190, 220, 226, 245 | 567 | 5.6 |
| lookups over TCP | 21, 25, 30, 41, 134, 171, 196, 240, 297 | 828 | 6.2 |
| late copies | 20, 21, 23, 27, 31, 43, 44, 52, 56 | 179 | 5.0 |

An earlier call of the same kind, with two periods a run, gave 0.2.0 the p99s 23, 27, 55, 204, 206 and 228, and 5e464022 had 17, 136, 171, 216, 218 and 266. Taken together,
10 periods of 15 had a p99 over 100 ms with lingering, and 6 of 15 in 0.2.0. We had suspected the datagram lookups, but with lookups over TCP spells are as common.

## Stalls, in ms

| build | frozen leader | killed leader |
|---|---|---|
| 0.2.0 | 87, 88, 88; earlier 56, 65, 105 | 114, 134, 280; earlier 103, 128, 141 |
| lingering | 87, 90, 150; earlier 33, 45, 142 | 106, 133, 136; earlier 116, 198, 215 |
| lookups over TCP | 115, 140, 252 | 55, 109, 150 |
| late copies | 70, 88, 103 | 62, 124, 126 |

No build differs from another by more than its own runs do, and all miss 60 ms.

## What stands in the way

[The copies sustain a spell](../spells.md), and this confirms that beside placement. The trial is not fit to ship: it has no test, and a gateway whose datagrams are blocked at
the peak would wait 250 ms and not 30, which has not been measured. Even without spells, the p99 of 20 to 56 ms is far from the limit of [2.4 ms](../where-the-time-goes.md). The table of
stages has not been taken again since lingering, and neither has the target with all 4 million ranges.
