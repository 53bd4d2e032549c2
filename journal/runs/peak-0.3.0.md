# The peak of 0.3.0, against 0.2.0

**Summary.** Over five minutes at the whole target on a quiet host, the p99 was 7.4 to 9.4 ms, and 4 seconds of 900 had a spell. In short runs on a noisier host it was 13 to 20,
against 27 to 252 in 0.2.0. The mark is 8. **In the worst of three runs, only two medians and the recovery from a flood meet their marks.** A killed member's return costs more
than in 0.2.0. None of 2.7 billion answers was wrong. [A quicker machine](#the-whole-target-on-a-quicker-machine) met all of the target's marks but two.

## Conditions

The old build is 34cd99f6 with [today's generator](../load-generator.md) added, and ran first in each of three pairs. Each build ran its own servers and client, under TLS with
default settings, on an EPYC VM of 32 cores. Each section had a fresh VM, and nothing was run twice. The marks are this release's aims, for the worst of three runs. Times are in ms.
**n** marks a figure whose host withheld over 0.2 cores, and **g** one in which the generator's own lag was over a fifth of the p99. A spell is a second with a wait of over 40 ms.
Most periods are far shorter than the marks assume, and each fault was played three times, not ten.

The three new builds differ only in tests, comments and documents. The later commit "gateway: count a late substitute's silence as before" was not timed.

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
The same code did better in [the long runs](#five-minutes-with-no-fault).

## Five other loads

The new build is 8ef29b8f. Each run played the five in this order.

```sh
meridian-lab bench all --brief --ranges 0 --duration 8s
meridian-lab bench all --brief --gateways 4000 --rate 8e5 --ranges 0 --server-cores 4 --duration 12s   # S
meridian-lab bench all --brief --gateways 2500 --rate 1.5e6 --skew 0 --burst 1 --ranges 0 --duration 6s
meridian-lab bench all --brief --gateways 2500 --rate 1.5e6 --skew 0 --burst 1 --ranges 0 --duration 6s --client pd
meridian-lab bench all --brief --gateways 250 --rate 15000 --skew 0 --burst 1 --ranges 0 --duration 5s
```

| | must reach | new 1 | new 2 | new 3 | old 1 | old 2 | old 3 |
|---|---|---|---|---|---|---|---|
| Without placement: p99 | 6 | 6.4 | 7.4 | 299 n | 35.1 n | 15.4 | 12.0 |
| Median; longest; spells in 8 s | | 2.8; 14; 0 | 2.6; 23; 0 | 35; 507; 8 n | 6.5; 100; 6 n | 2.8; 35; 0 | 1.7; 29; 0 |
| S: p99; longest | 8; 40 | 9.5; 40.7 | 8.03; 35 | 167; 342 n | 26.8; 111 n | 20.9; 90 | 18.7; 86 |
| Median; spells in 12 s | | 4.0; 1 | 3.4; 0 | 38; 11 n | 7.3; 6 n | 3.1; 5 | 2.3; 5 |
| 2,500 even gateways: p99 | 2.5 | 2.9 | 2.4 | 36.4 ng | 7.5 n | 5.3 | 4.2 |
| Median; longest; spells in 6 s | | 1.7; 11; 0 | 1.5; 10; 0 | 9.2; 91; 5 ng | 2.0; 26; 0 n | 1.8; 17; 0 | 1.3; 91; 2 |
| The same with PD's client: p99 | 30 | 42.8 | 38.4 | 283 ng | 47.4 n | 45.8 n | 58.6 |
| Median; longest; spells in 6 s | | 16; 118; 6 | 14; 96; 6 | 58; 1,392; 6 ng | 20; 129; 6 n | 20; 121; 6 n | 17; 132; 6 |
| 250 gateways: p99 | 0.7 | 0.77 g | 0.67 g | 0.80 g | 1.39 g | 1.21 g | 1.17 g |
| Median | 0.35 | 0.34 g | 0.28 g | 0.34 g | 0.62 g | 0.54 g | 0.53 g |
| Longest | | 3.2 g | 1.9 g | 2.2 g | 3.1 g | 11 g | 3.4 g |
| Cores withheld in the first four | | 0.11 to 0.19 | 0 to 0.03 | **6.8 to 11.5** | 0.33 to 1.44 | 0.02 to 0.20 | 0 to 0.01 |

None of 345 million answers was wrong. In the third new run the host withheld up to a third of the machine. **Even without that run, only the light load's median meets its mark.**

## Five minutes with no fault

The build is b6315ab6, at the whole target. 0.2.0 was not run, so its column is from an earlier study, with the generator of that time.

```sh
meridian-lab bench all --brief --duration 300s
```

| | must reach | new 1 | new 2 | new 3 | 0.2.0 |
|---|---|---|---|---|---|
| Median | 7 | 3.2 g | 2.7 | 2.7 | 7 |
| p99 | 8 | 9.4 g | 7.4 | 8.2 | 29 to 39 |
| Longest wait | 40 | 45 g | 36 | 73 | 170 to 540 |
| Spells in 300 s | | 1 | 0 | 3 | |
| Lookups: p99; longest | 15 | 17.8; 99 g | 17.2; 96 | 18.4; 163 | 56 to 67 |
| Cores withheld | | 0.09 | 0.01 | 0.00 | |

None of 1,815 million answers was wrong. The third run's spells came on a quiet host, and were not traced.

## The whole target on a quicker machine

These last three pairs ran on an Intel Xeon VM of 32 cores, with the release's code (48f50241) and `--duration 10s`, and otherwise as in [the first section](#the-whole-target). The host withheld at most 0.02 cores.
**Both releases are several times quicker there,** for a reason that we did not trace, so the marks are easier to meet. The new build still misses two in its worst run: the longest wait, and the lookups' p99.

| | must reach | new 1 | new 2 | new 3 | old 1 | old 2 | old 3 |
|---|---|---|---|---|---|---|---|
| Steady: median | 7 | 0.89 g | 0.58 g | 0.84 | 0.46 | 0.45 | 0.68 |
| p99 | 8 | 2.1 g | 2.1 g | 1.8 | 5.3 | 8.6 | 15 |
| Longest wait | 40 | **64** g | 15 g | 13 | 14 | 41 | 52 |
| Lookups' p99 | 15 | 11 | **16** | 14 | 11 | 13 | 18 |
| Frozen leader: stall; at its return | 60 | 21; 11 | 28; 7 | 20; 10 | 30; 34 | 26; 27 | 47; 55 |
| Killed leader: stall; at its return | 60 | 22; 30 | 23; 32 | 25; 15 | 39; 167 | 30; 29 | 44; 45 g |
| Longest lookup through those | 400 | 208 | 248 | 226 | 383 | 150 | 391 |
| Flood: p99 | 50 | 18 | 13 | 13 | 48 g | 35 g | 133 g |
| The usual p99 is back after, s | 2 | 1.1 | 0.7 | 1.2 | 0.5 | 0.06 | 0.06 |

None of 332 million answers was wrong. The median is higher than in 0.2.0 there, and a flood's end is felt for longer. Without placement, one pair had a p99 of 1.1 against 2.2.
