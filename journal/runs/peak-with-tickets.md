# The peak with tickets and pinned loops, against 0.2.0

**Summary.** At the whole target on a quiet host, the p99 was 11 to 14 ms against 22 to 104 in 0.2.0, and the median was less than half. No answer was wrong.
**In the worst of three runs, only the median off peak meets its mark.** Gateways of 0.2.0 are slower on the new servers, and the p99 of PD's client and a frozen leader's stall seem worse too.
On a host that withheld 3 to 6 cores, the new build did not recover from a flood.

## Conditions

The new build is 4cb1a1fb. The old one is 34cd99f6 with [today's generator](../load-generator.md) added. Each ran its own servers and client, under TLS with default settings, on an EPYC VM of 32 cores.
They took turns, three times: at the whole target the new one went first, and at the other loads the old one. Every timestamp and route was checked. Times are in ms unless a row says otherwise.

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
When that run's leader was killed, the Raft term jumped to the time in Unix milliseconds, which no other run saw. We did not find out why.

## Other loads

```sh
B='meridian-lab bench all --brief'
$B --ranges 0 --duration 6s                                                 # without placement
$B --gateways 4000 --rate 8e5 --ranges 0 --server-cores 4 --duration 30s    # S
$B --gateways 2500 --rate 1.5e6 --skew 0 --burst 1 --ranges 0               # even
$B --gateways 250 --rate 15000 --skew 0 --burst 1 --ranges 0                # off peak
$B --gateways 2500 --rate 1.5e6 --skew 0 --burst 1 --ranges 0 --client pd
$B --ranges 0 --duration 6s --workers OLD/meridian-lab                      # old gateways
$B --ranges 200000 --duration 6s --client meridian                          # the ordinary client
```

This was another VM. None of 517 million answers was wrong. The old gateways' rows repeat the figures without placement, which are those gateways on their own servers.

| | must reach | new 1 | new 2 | new 3 | old 1 | old 2 | old 3 |
|---|---|---|---|---|---|---|---|
| Without placement: p99 | 6 | 9.8 | 9.0 | 18 | 238 n | 14.5 | 16.5 n |
| The same: median | | 2.3 | 2.0 | 2.1 | 7.7 n | 3.0 | 3.7 n |
| S: p99 | 8 | 45 n | 9.8 | 9.3 | 88 n | 226 | 254 |
| S: longest wait | 40 | 131 n | 19 | 39 | 249 n | 831 | 792 |
| S: seconds of 30 with a wait over 40 ms | | 13 n | 0 | 0 | 27 n | 12 | 20 |
| Even: p99 | 2.5 | 3.4 | 2.8 | 2.9 | 6.5 n | 4.7 | 7.4 n |
| Off peak: p99 | 0.7 | 0.771 g | 0.703 g | 0.703 g | 1.40 g | 1.25 g | 1.33 g |
| Off peak: median | **0.35, met** | 0.33 g | 0.31 g | 0.27 g | 0.60 g | 0.56 g | 0.57 g |
| **PD's client: p99** | 30 | 98 n | 63 n | 45 | 43 | 37 | 61 n |
| The same: median | | 17.9 n | 17.5 n | 14.2 | 18.7 | 17.7 | 20.1 n |
| The same: longest wait | | 248 n | 169 n | 147 | 98 | 70 | 145 n |
| **Old gateways: p99** | no slower | 40 n | 30 n | 46 | 238 n | 14.5 | 16.5 n |
| The same: median | no slower | 4.1 n | 4.3 n | 9.5 | 7.7 n | 3.0 | 3.7 n |
| The ordinary client, run once: p99 | | | 13.3 ng | | | 27 g | |
| The same: lookups' p99 | | | 77 ng | | | 55 g | |

## The stages of a request

These are 594,000 traces from one period of 19 s, on a quiet host: `bench all --ranges 1000000 --duration 19s --breakdown`. The period was generator-bound. Its lookups' p99 was 40 ms, and two seconds had a wait of over 40 ms.

| stage | median | 90% | 99% | last | mean of the slowest 1% |
|---|---|---|---|---|---|
| The generator has yet to make the request | 0.00 | 0.07 | 0.34 | 1.9 | 0.19 |
| **In the gateway's batch** | 1.73 | 4.67 | 6.56 | 22 | **6.52** |
| The generator has yet to send the batch | 0.01 | 0.05 | 0.40 | 3.6 | 0.08 |
| To the frontend and back | 0.08 | 0.32 | 1.16 | 13 | 0.65 |
| Held by the frontend | 0.15 | 0.43 | 5.73 | 19 | 3.10 |
| **Unread at the gateway,** which is the generator's lag | 0.01 | 0.12 | 5.25 | 31 | **6.05** |
| The whole wait | 2.37 | 5.41 | 13.0 | 41 | |

Of the slowest 1%, 98% fell due in a burst, and 32% were retried. The wait in a frontend's socket, which was 9.9 ms of the slowest [in 0.2.0](../where-the-time-goes.md), has gone.

## Taking a lent loop back

The new build took turns with itself less e621b7d3, under `bench all --ranges 1000000 --duration 8s --events steady,steady`. None of 319 million answers was wrong.

| | run 1 | run 2 | run 3 | median |
|---|---|---|---|---|
| With it: p99 | 12.2, 13.5, 36.1 | 21.1, 15.2, 10.9 | 12.1 g, 11.6 g, 9.8 g | 12.2 |
| Without: p99 | 12.0 ng, 159 n, 20.6 n | 13.4 g, 10.1, 10.6 | 10.9, 12.2 ng, 11.5 ng | 12.0 |
| With it: lookups' p99 | 19, 11, 18 | 16, 9, 19 | 22, 32, 29 | 19 |
| Without: lookups' p99 | 44, 56, 14 | 29, 15, 27 | 50, 17, 32 | 29 |

It shows no gain for timestamps. Its host was quiet throughout, and yet two of its periods had a p99 of 21 and 36 ms.

## What was not run

- Five minutes with no fault, S for 90 s, a flood of 10 s, and ten faults of each kind. The periods here are far shorter, so they understate the worst cases.
- PD itself, relays, three zones, and other numbers of cores.
- The other figures of sessions. [The entry on tickets](../tickets.md) has them for an earlier build.
