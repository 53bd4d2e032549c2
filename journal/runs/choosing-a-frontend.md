# The first runs with hedges and races

These runs support [choosing a frontend](../choosing-a-frontend.md). [The later
runs](issues-12-to-16.md#issue-14-sick-machines) are of the final code.

They ran on one quiet machine of 32 cores, with 2,500 gateways at 1.5 million timestamps a second,
four relays, and the servers on 10 cores. Each fault was played twice for 3 s, and both results are
shown. The build was that of the commit "groupsim: check P8 under every pattern of broken links",
before hedges became lazy. The figures for a3ea655 are the worse of two from [impaired
networks](impaired-networks.md), and were not taken alternately with these. No answer was wrong.

| fault | a3ea655: longest wait, ms | a3ea655: p99, ms | with hedges: longest wait, ms | with hedges: p99, ms | p99 before the fault, ms |
|---|---|---|---|---|---|
| `relay-slow` | 69 | 48 | 62, 50 | 13.6, 13.8 | 12.8, 12.6 |
| `relays-cut-from-members` | 4,376 | 4,293 | 38, 162 | 5.4, 35.6 | 9.2, 23.0 |
| `relay-pausing` | | | 109, 91 | 36.9, 30.6 | 37.4, 39.4 |
| `loss-1-percent` | 250 | 33 | 46, 40 | 18.1, 17.8 | 11.7, 11.8 |
| `udp-blocked` | 4,294 | 3,391 | 148, 139 | 49.9, 50.2 | 9.9, 16.0 |
| `three-zones` | 73 | 62 | 251, 76 | 54.8, 29.2 | 10.4, 8.1 |
| `relay-frozen` | | | 24, 29 | | 10.1 |

The host took CPU away during the run that had the second and third rows, as the p99s before the
fault show. These miss their limits:

- At 1% loss the p99 is 1.51 to 1.54 times its figure without, and 1.5 is allowed.
- With UDP blocked the stall is within 150 ms, but TCP cannot carry the peak at the usual p99.
- Three zones are far from the 13.8 ms that the simulation gives. We have not found how much of that
  is the lab, which delays every packet in user space, and how much is the 2,500 gateways moving at
  once.

Without relays, in three alternating runs of four faults each:

| | with pacing, before this work | with this work, and with the frontends' detours |
|---|---|---|
| p99 with no fault, ms | 5.4, 5.2, 3.4 | 8.4, 7.0, 4.1 |
| server CPU for a million timestamps, s | 6.1, 6.2, 6.2 | 6.4, 6.5, 6.6 |
| a frozen follower: median stall, ms | 43, 38, 37 | 28, 16, 24 |
| a frozen follower: worst stall, its return included, ms | 62, 38, 39 | 63, 63, 56 |

**The p99 with no fault got worse in all three pairs.** Our answer was to hedge later while a
frontend is pacing (lazy hedges), and their effect on it has not been measured.
