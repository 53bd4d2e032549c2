# The peak with the linger from load, against 0.2.0

**Summary.** At the whole target on a mostly quiet host, the p99 was 8.3 to 13 ms, against 22 to 194 in 0.2.0, and no second had a spell. The mark is 8. With a quarter of the
ranges it was 5.9 to 11. **In the worst of three runs, only the even load and the median meet their marks.** A member's return now costs more than its loss. No answer was wrong.

## Conditions

The new build is 313bdc87. The old one is 34cd99f6 with [today's generator](../load-generator.md) added, and ran first in each of three pairs. Each ran its own servers and
client, under TLS with default settings, on an EPYC VM of 32 cores. Times are in ms. **n** marks a figure whose host withheld over 0.2 cores, and **g** one in which the generator's
own lag was over a fifth of the p99. The periods are far shorter than the marks assume, and each fault was played three times, not ten.

## The whole target

```sh
meridian-lab bench all --duration 7s --hold 3s --patience 10s --events steady,leader-frozen,leader-killed,flood
```

| | must reach | new 1 | new 2 | new 3 | old 1 | old 2 | old 3 |
|---|---|---|---|---|---|---|---|
| Steady p99, two periods | 8 | 10.5, 9.7 | 10.2, 8.3 g | 13.2 n, 9.3 | 194 n, 32 ng | 22, 94 | 29 n, 142 |
| Median | 7 | 3.7, 3.6 | 3.1, 2.8 | 4.0, 3.6 | 13.8, 9.2 | 4.4, 6.3 | 7.2, 9.1 |
| Longest wait | 40 | 38, 31 | 27, 20 | 23, 19 | 385, 62 | 50, 248 | 71, 281 |
| Lookups' p99 | 15 | 15, 16 | 18, 27 | 14, 14 | 496, 58 | 37, 236 | 53, 336 |
| Frozen leader: stall; at its return | 60 | 127; 43 | 33; 146 | 60; 61 n | 123; 77 n | 61; 137 | 131; 130 |
| Killed leader: stall; at its return | 60 | 44; 79 | 47; 126 | 53; 103 n | 280; 74 ng | 62; 49 | 120; 101 |
| Longest lookup through those | 400 | 317 | 315 | 289 | 1,065 | 1,958 | 1,319 |
| Flood: p99 | 50 | 81 | 92 | 63 | 2,195 ng | 60 g | 2,245 g |
| The usual p99 is back after, s | 2 | 1.1 | 1.4 | 0.6 | not in 17 | 0.01 | not in 17 |

None of 444 million answers was wrong. The flood followed the two faults within seconds. [By itself](../linger-from-load.md) it had a p99 of 17 to 24 on a trial build.

## The same on a noisy host

Half an hour earlier, b653b082 ran against the same old build, with `--hold 4s --patience 14s`. None of 554 million answers was wrong.

| | new 1 | new 2 | new 3 | old 1 | old 2 | old 3 |
|---|---|---|---|---|---|---|
| Cores withheld | 1.4 to 8.2 | 0.5 to 1.8 | 0.6 to 3.8 | 0 | 1.3 to 4.1 | 0 to 3.0 |
| Steady p99 | 122 g, 174 | 16, 23 | 16, 12 | 26, 155 | 102 g, 69 | 50 g, 185 |
| Frozen leader: stall | 198 | 59 | **1,207** | 66 | 90 | 61 |
| Killed leader: stall | 400 | 54 | 137 | 91 | 206 | 156 |
| Flood: p99 | 1,130 g | 37 | 92 g | 606 g | 1,704 g | 1,663 g |
| The usual p99 is back after, s | **not in 21** | 0.2 | 2.5 | 0.8 | not in 21 | not in 21 |

The two figures in bold are not explained. In the first, the host withheld 3.2 cores.

## Other loads, against the build before

That is adf94f01. The host withheld under 0.2 cores, except where marked. The table has the p99 of every period in three pairs. None of 624 million answers was wrong.

| | must reach | new | before |
|---|---|---|---|
| The target with 1,000,000 ranges | | 7.9, 11.1, 7.3; 5.9 g, 8.0, 7.2 g; 7.5, 7.9, 7.0 g | 12.4 g, 20.7, 13.3; 11.3, 10.4, 14.4; 11.5, 12.5, 10.5 g |
| Without placement | 6 | 6.2, 11.1; 5.3, 5.1; 5.5, 5.2 | 9.0, 7.6; 9.3, 8.3; 9.0, 5.3 |
| S, for 12 s | 8 | 9.9; 9.0; 8.8 | 19.6 n; 8.6; 14.8 |
| 2,500 even gateways | 2.5 | 2.3; 2.2; 2.2 | 3.3; 2.9; 4.6 |

The medians rose by about 0.5 ms under the uneven loads, since the linger now stays between bursts.
