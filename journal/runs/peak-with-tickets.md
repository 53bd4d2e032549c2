# The peak with tickets and pinned loops, against 0.2.0

**Summary.** At the whole target on a quiet host, the p99 was 11 to 14 ms against 22 to 104 in 0.2.0, and the median was less than half. No row of the whole target meets its mark in the worst run.
On a host that withheld 5 cores, the new build did not recover from a flood.

## Conditions

The new build is 4cb1a1fb. The old one is 34cd99f6 with [today's generator](../load-generator.md) added. Each ran its own servers and client, under TLS with default settings, on an EPYC VM of 32 cores.
They took turns, the new one first, three times. Every timestamp and route was checked. Times are in ms unless a row says otherwise.

- **n** marks a figure whose host withheld over 0.2 cores.
- **g** marks a figure in which the generator's own lag was over a fifth of the p99.

## The whole target

```sh
meridian-lab bench all --duration 7s --hold 4s --patience 19s \
    --events steady,leader-frozen,leader-killed,flood,member-restart,fleet-start
```

The old build had `--patience 14s`, and ended with the flood. None of 556 million answers was wrong. **The host was far noisier in the new build's first two runs than in any of the old one's,** so only
the third pair compares like with like. A steady row has two periods of 7 s.

| | must reach | new 1 | new 2 | new 3 | old 1 | old 2 | old 3 |
|---|---|---|---|---|---|---|---|
| Cores that the host withheld | | 3.0 to 6.2 | 0.8 to 2.2 | under 0.2 | 0.3 to 1.1 | under 0.03 | under 0.03 |
| Steady: p99 | 8 | 65, 49 ng | 17, 18 n | **14, 11** | 33, 32 n | 25, 42 | 22, 104 |
| Steady: median | 7 | 10.6, 10.1 ng | 3.6, 3.9 n | **2.7, 2.8** | 7.9, 7.6 n | 6.1, 8.4 | 4.9, 9.0 |
| Steady: longest wait | 40, in 5 minutes | 199, 145 ng | 40, 37 n | 55, 30 | 56, 71 n | 55, 113 | 49, 248 |
| Steady: lookups' p99 | 15 | 76, 64 ng | 30, 31 n | 29, 15.1 | 240, 51 n | 60, 67 | 45, 457 |
| Frozen leader: stall | 60 | 185 ng | 81 n | 82 | 135 n | 57 | 61 |
| The same: stall when it thaws | | 244 ng | 266 n | 67 | 132 n | 54 | 90 |
| The same: longest lookup | 400 | 1,745 ng | 186 n | 183 | 578 n | 240 | 528 |
| Killed leader: stall | 60 | 990 n | 85 n | 53 | 124 n | 165 | 172 |
| The same: stall when it returns | | 193 n | 136 n | 82 | 120 n | 125 | 51 |
| The same: longest lookup | 400 | 1,778 n | 414 n | 395 | 672 n | 208 | 881 |
| Flood of 4 s: p99 | 50 | 440 ng | 74 ng | 45 | 10,700 ng | 54 g | 55 g |
| The same: thousands of messages a second | no fall | 262 ng | 290 ng | 376 | 310 ng | 393 g | 392 g |
| The same: lookups' p99 | | 2,228 ng | 696 ng | 317 | 12,300 ng | 324 g | 270 g |
| The usual p99 is back after, s | 2 | not in 22 ng | 1.4 ng | 0.07 | not in 17 ng | 0.15 g | 0.44 g |
| Restarted member: gateways are back after, s | 1 | not reached | 3.2 n | 2.4 | | | |
| Fleet's start: all are served after, s | 3 | not reached | 11.2 n | 10.3 | | | |
| The same: connections for each gateway | | | 1.9 | 1.8 | | | |
| Steady: thousands of messages a second | | 259, 239 | 366, 355 | 453, 426 | 523, 500 | 560, 493 | 596, 479 |
| Steady: the largest member, MiB | | 1,511 | 1,522 | 1,515 | 2,666 | 2,631 | 2,724 |
| Steady: its descriptors | | 612 | 597 | 598 | 10,594 | 10,604 | 10,606 |
| First reports of 4 million ranges, s | | 57 | 43 | 35 | 70 | 60 | 61 |

In the new build's first run, 37,287 requests were refused with "too many requests are waiting", and 15,373 were still overdue when the run gave up. The old build's first run had 5,162 overdue, and refused none.
