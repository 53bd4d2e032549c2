# The peak of 0.3.0, against 0.2.0

**Summary.** At the whole target the p99 was 13 to 20 ms, against 27 to 252 in 0.2.0. The mark is 8. In the worst of three runs, only the median and the recovery from a flood
meet their marks. The host was noisy in several periods. No answer was wrong.

## Conditions

The old build is 34cd99f6 with [today's generator](../load-generator.md) added, and ran first in each of three pairs. Each build ran its own servers and client, under TLS with
default settings, on an EPYC VM of 32 cores. Each section had a fresh VM, and nothing was run twice. The marks are those of issue 63, for the worst of three runs. Times are in ms.
**n** marks a figure whose host withheld over 0.2 cores, and **g** one in which the generator's own lag was over a fifth of the p99. A spell is a second with a wait of over 40 ms.
Most periods are far shorter than the marks assume, and each fault was played three times, not ten.

## The whole target

The new build is 55e25d6f.

```sh
meridian-lab bench all --brief --duration 15s --hold 3s --patience 10s --events leader-frozen,leader-killed,flood
```

| | must reach | new 1 | new 2 | new 3 | old 1 | old 2 | old 3 |
|---|---|---|---|---|---|---|---|
| Steady: median | 7 | 4.7 | 4.2 n | 3.8 n | 9.9 n | 6.8 | 7.2 |
| p99 | 8 | 19.7 | 13.8 n | 13.2 n | 252 n | 27.4 | 30.5 |
| Longest wait; spells in 15 s | 40 | 64; 1 | 25; 0 n | 34; 0 n | 483; 13 n | 105; 13 | 71; 9 |
| Lookups: p99; longest | 15 | 28; 71 | 19; 58 n | 31; 125 n | 700; 1,122 n | 58; 241 | 162; 494 |
| Frozen leader: stall; at its return | 60 | 40; 31 | 58; 90 | 95; 61 n | 88; 179 n | 228; 121 | 56; 209 |
| Median; p99 | | 5.7; 18 | 8.0; 50 | 12; 52 n | 17; 96 n | 14; 70 | 12; 121 |
| Longest lookup | 400 | 186 | 279 | 395 n | 1,425 n | 1,155 | 913 |
| Killed leader: stall; at its return | 60 | 47; 278 | 73; 132 | 64; 145 n | 157; 92 ng | 129; 116 | 126; 59 g |
| Median; p99 | | 12; 170 | 10; 71 | 11; 65 n | 13; 53 ng | 13; 61 | 9.8; 43 g |
| Longest lookup | 400 | 557 | 315 | 461 n | 893 ng | 1,303 | 1,368 g |
| Flood: p99; longest | 50 | 42; 91 | 45; 88 | 68; 135 n | 4,620; 9,941 ng | 905; 1,509 g | 3,047; 3,839 g |
| Lookups: p99; longest | | 127; 247 | 127; 202 | 190; 391 n | 8,028; 14,200 ng | 3,686; 5,243 g | 6,914; 9,503 g |
| The usual p99 is back after, s | 2 | 0.08 | 0.38 | 1.27 n | unfinished | unfinished | unfinished |
| Cores withheld: steady | | 0.17 | 0.25 | 0.39 | 0.58 | 0.05 | 0.03 |
| In the three events | | 0.01 to 0.10 | 0.01 to 0.07 | 0.73 to 0.87 | 0.22 to 0.62 | 0.04 to 0.19 | 0.02 to 0.12 |

None of 528 million answers was wrong. An unfinished run had not recovered 25 s after its flood began.

**A killed member's return costs more than in 0.2.0 in every pair,** and so the p99 of that event is worse too. The steady p99 is also worse than the 8.3 to 13 of
[313bdc87](peak-with-linger-from-load.md). That ran on another VM and for shorter periods, so these runs cannot say whether the build or the host is the cause.
