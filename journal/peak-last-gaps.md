# The last gaps at the peak

**Summary.** A member's return stalls gateways because the members' other threads take half of the cores from the loops, and retries then feed the queue. Confining those threads
lowered the usual stall but not the longest, and cost floods and a fleet's start, so it was removed. A fix for [a dead substitute](#the-dead-substitute-by-itself) showed no gain in real runs, and was removed too.
**The marks for the steady p99, lookups and stalls are still missed.** No answer was wrong.

## Conditions

Runs are `meridian-lab bench all` at the whole target, under TLS, on EPYC VMs of 32 cores. Three members share 10 cores, so one member's work delays the others. Members on machines of their own were not measured.
Traces used the counters of [the earlier patch](runs/stalls/trial.patch). Faults follow each other within seconds, and a steady period is 3 or 5 s. Times are in ms. **The same fault on the same build varies threefold.**

## A killed member's return

Each row is a tenth of a second, and a cell lists the three members. The second has just been started.

| after, ms | wait in the socket | interval | the loops, cores | other threads, cores | datagrams read | retries | longest wait |
|---|---|---|---|---|---|---|---|
| 0 | 5, 0, 1 | 12, 0, 19 | 5.8 | 2.8 | 38,000 | 39 | 30 |
| 400 | 5, 7, 2 | 16, 0, 19 | 4.7 | 4.6 | 30,000 | 25 | 25 |
| 800 | 42, 7, 39 | 33, 4, 24 | 5.1 | 3.6 | 46,000 | 24,000 | 85 |
| 1,100 | 72, 31, 72 | 79, 29, 80 | 5.2 | 4.9 | 46,000 | 14,000 | 167 |

1. **The survivors' loops have not been pinned since the lease moved,** and the new member's never were. So they share the cores with whatever else runs.
2. **The new member uses 3 to 4 cores** for some seconds. Four goroutines sort and lay out 4 million routes. In one run it collected garbage 35 times in 4 s, since its budget is 96 MiB while its heap grows to 1.2 GB.
   Marking and write barriers were a quarter of its other threads' time. In another, handshakes took 1.2 s of processor time, and opening sessions 0.7 s.
3. **The loops are left 5 cores,** where they had 7 or 8, and that takes the linger from 7 to about 20.
4. **A burst then leaves a queue of over 24 ms.** A gateway with no tokens still retries that often, whatever its pace, so half of what the members read is retries.

The second hump after a leader's fault is the same, with the new leader's 2 to 3 cores in place of the second step. Its largest items were the count of ranges for `status`, heartbeats, lookups and the planner's scan.

## Confining the other threads

While no loop is pinned near the peak, the other threads got only as many cores as pinned loops could have lent them, which is 4 of 10. Each build ran three times, alternately, with four faults in each run.
The host withheld up to 0.8 cores.

| | before | confined |
|---|---|---|
| Stall at a leader's loss: median of 12; longest | 70; 170 | 60; 111 |
| Stall at its return: median; longest | 78; 190 | 58; **199** |
| p99 through a fault: median | 53 | 35 |
| A flood after two faults: p99 | 32, 40, 36 | **57, 75,** 29 |
| The same: lookups' p99 | 115, 110, 136 | 209, 303, 129 |
| A fleet's start: all served after, s | 5.4, 5.0, 6.0 | **7.8, 8.2, 7.6** |
| The same: timestamps' p99 | 99, 193, 244 | 33, 53, 101 |
| Steady p99 | 7.0, 6.7; 23, 11; 12, 9.7 | 15, 9.7; 11, 9.7; 11, 8.2 |

It meets no mark that was missed, and puts two figures further from theirs. Handshakes and lookups need the same threads as the load of routes, and cores cannot tell them apart.
"cores: keep other threads off part of the cores while loops are loose" has it, and "cores: let other threads use every core beside loose loops again" removes it.

## The dead substitute, by itself

A late substitute counts as demanding a pause of 20 ms. So while frontends pace by over 40 ms, a dead member still looks calm, and gateways send each batch there first. The fix counted silence as the current frontend's pause.

Each build ran three times, alternately, with three faults in each run. The host withheld up to 0.4 cores, and 0.7 late in the last run with the fix.

| | before | fixed |
|---|---|---|
| Stall at a leader's loss: median of 9; longest | 52; 85 | 54; 91 |
| Stall at its return: median; longest | 58; 334 | 75; 130 |
| A flood after two faults: p99 | 37, 33, 38 | 33, **124**, 53 |
| Steady p99, which the fix does not touch | 7.7, 15, 11 | 11, 18, 10 |

The column "before" of the previous table is this build too. So its floods had a p99 of 32 to 53 in five runs, and of 124 in one, and its longest stall was 170. **These runs show no gain, and do not rule out a cost.**
We first kept it, because the simulation shows the waste plainly: 73% extra messages, nearly all to a dead member.
But `TestAnUnevenCrowdIsPacedThroughBurstsAndJitter` then passed its limit, on every run. So "gateway: never take a dead member for a calm substitute" has the fix, "gateway: count a late substitute's silence as before" removes it, and the waste is a known issue.

## Other trials

These took turns in one cluster, three times each. All have a form of the fix above. The first four ran on a host that withheld up to 1.7 cores, and the rest up to 0.4.

| variant | stall at six losses | stall at their returns |
|---|---|---|
| No change at all | 47 to 99 | 64 to 238 |
| A retry waits for the pace, and twice that with no tokens | 73 to 267 | 59 to 132 |
| That, and loose loops do not spin, nor yield while they have a backlog | 65 to 118 | 55 to 120 |
| The first, and GOMAXPROCS is 7 | 69 to 144 | 59 to 235 |
| A retry waits for three times the last round trip | 50 to 221 | 82 to 252 |
| That, and other threads on 4 cores | 51 to 168 | 38 to 132 |
| That, on 3 cores | 53 to 93 | 47 to 252 |
| On 4, and loops are pinned again a second after the lease moves | 53 to 112 | 61 to 237 |

Later retries do end the storms of retries, but a dead member then costs that much longer. Loading routes on one goroutine was tried only on a host that withheld 2 to 9 cores, which showed nothing.
There the cluster once missed the benchmark's limit of 18 s for a killed leader, with no switch set.

## The steady p99

It is the linger plus 2 to 3 ms. The linger was 6 with eight pinned loops, 7 to 9 with seven, and 9 to 21 with none, on a host that withheld half a core.

- **The other threads need about 1.4 cores, and the eighth loop is lent at 1.5.** In the first seconds after 4 million ranges have reported, the leader's share is 1.1: the planner's first reviews take 0.27,
  lookups 0.16, the count of ranges 0.13, and heartbeats 0.1. On another machine, 17 s after the reports, the planner and the count had gone from the profile. So short periods are partly of the start. No long one was run.
- **Lending only at 12% of idle time,** and not 25%, gave 13, 11 and 8.1 in three periods. But the host grew quieter meanwhile, and the repeat met the noisy host. So it was not kept.
- **Rests from pinning double, and start afresh only when the peak ends.** By the code, a long peak with many disturbances can leave the loops loose for ten minutes. That was not measured.

## Gateways of 0.2.0, and PD's client

These are periods of 3 s with a million ranges, on a host that withheld up to 0.24 cores.

| servers | median | p99 |
|---|---|---|
| New | 7.0, 6.6, 6.8, 6.8 | 22, 21, 30, 32 |
| New, never pinned | 8.6, 17, 5.7, 14 | 27, 224, 22, 231 |
| Of 0.2.0 | 5.0, 5.0, 17, 13, 6.2 | 22, 20, 250, 133, 23 |

In calm periods the new servers are still slower, by about 2 ms in the median and up to 10 in the p99. With these gateways the other threads need 2.3 to 2.7 cores, so only six loops are pinned. Without pins, both periods in which a member
collected garbage had a spell. Nothing was changed. PD's client was not measured again.

## Wrong guesses

- **"A returning member draws all its gateways back at once."** Before the queue, there were under 400 moves in a tenth of a second. The cores were gone first.
- **"With the loops' cores safe, the stall goes."** A queue of up to 49 ms still formed at the new member itself. We suspect its collections, and did not trace that.
