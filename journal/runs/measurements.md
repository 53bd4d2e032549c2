# Measurements on one machine

These are runs of early commits, from before a3ea655. [a3ea655.md](a3ea655.md) has the figures of
the version that they led to, and [results.md](../results.md) has today's. "Required" and "aim" are
the targets of that time.

**Conditions.** Each commit that is named had a fresh, quiet 32-core VM (AMD EPYC). Members and
relays share cores 0 to 9, and the load has cores 10 to 31. Settings are the defaults. Every answer
is checked, and no run below had a violation. Waits are counted from when a request fell due. Every
run that was made is listed, in order, so several figures in one cell are separate runs. The VM
shares its host with others, and *steal* is how long its 32 processors, taken together, waited for
the host's during a run.

## The peak, against the baseline and the floor

The baseline, 3eba114, and e2bcf59 ran alternately, three times each, for 6 s for each row. Both are
loaded by e2bcf59's generator. The floor is a bare counter over TCP, with no consensus, lease or
failover, run just before each.

    meridian bench failover --kinds none --faults 4 [--rate 150000] [--skew 1] [--tls] [--client pd]

    # The baseline has no `bench failover`: start its three members under `taskset -c 0-9`, then
    taskset -c 10-31 meridian bench timestamps --addr A,B,C --client pd --gateways 2500 --rate 1.5e6 --duration 6s

    taskset -c 0-9 floor serve -threads 10 -for 6s &
    taskset -c 10-31 floor load -threads 20 -for 5s -gateways 2500 -rate 1.5e6

| 2,500 gateways, 1.5 million timestamps a second | median wait, ms | p99, ms | p99.9, ms | CPU for a million timestamps, s |
|---|---|---|---|---|
| floor, in the baseline's runs | 3.5, 3.0, 2.6 | 7.0, 6.6, 6.1 | 9.4, 9.0, 7.7 | 6.6, 6.7, 6.7 |
| baseline, stock client | 41, 33, 27 | 89, 69, 52 | 124, 101, 60 | 5.5, 5.8, 6.1 |
| floor, in e2bcf59's runs | 3.6, 3.2, 2.2 | 7.6, 6.3, 6.5 | 11.6, 7.8, 9.7 | 6.7, 6.7, 6.7 |
| our client | 4.1, 3.1, 3.1 | **10.9, 7.8, 7.5** | 17.3, 9.9, 9.3 | 5.4, 5.7, 5.7 |
| our client, skewed | 0.61, 0.74, 0.59 | **3.1, 3.1, 2.7** | 6.5, 5.7, 4.8 | 5.5, 5.7, 5.7 |
| our client, mutual TLS | 3.5, 3.0, 3.0 | **9.0, 6.6, 7.2** | 13.0, 9.2, 9.3 | 5.7, 5.7, 5.8 |
| stock client | 15, 13, 12 | **34, 28, 24** | 48, 37, 30 | 5.9, 6.2, 6.3 |

| 2,500 gateways, 150,000 timestamps a second | median wait, ms | p99, ms | p99.9, ms | CPU for a million timestamps, s |
|---|---|---|---|---|
| floor, in the baseline's runs | 0.06, 0.06, 0.05 | 0.32, 0.16, 0.15 | 2.2, 0.60, 0.66 | 19, 19, 18 |
| baseline, stock client | 31, 23, 18 | 68, 56, 44 | 86, 68, 54 | 61, 61, 62 |
| floor, in e2bcf59's runs | 0.07, 0.06, 0.05 | 1.9, 0.17, 0.13 | 4.3, 0.51, 1.8 | 19, 19, 17 |
| our client | 0.37, 0.34, 0.32 | 1.17, 0.95, 0.88 | 2.2, 1.6, 1.5 | 50, 50, 50 |
| stock client | 1.04, 0.87, 0.83 | 18, 9.2, 3.8 | 48, 22, 8.4 | 55, 54, 54 |

Steal was 27 s and 32 s in the first pair of runs, and at most 1.2 s in the others.

- Our p99 at the peak is 1.44, 1.25 and 1.16 times the floor's, where at most 2 times is required.
  The stock client's is 4.5, 4.4 and 3.7 times, where 15 is required and the aim was 6. Our p99.9 is
  at most 2.1 times our p99, where 4 is required.
- **The aim of 1 ms is missed.** On this machine the floor itself fills all ten cores at the peak,
  and its p99 is 6 to 8 ms, where the machine on which the targets were set gave 1.7 to 2.9 ms.
  These ratios may not carry over to that one.
- CPU per million is no better than the baseline's. Servers that are full batch more, so at the peak
  the figure only says that 8 to 9 cores were busy. At a tenth of the peak we still use 7.5 cores,
  and the floor uses 2.8.
- TLS costs nothing that these runs can show.
- Killing the baseline's leader at peak stalled stock clients for 762, 739 and 766 ms, with 23,000
  to 41,000 errors.

## Reports

These ran at 54a18a7, with three fresh members for each row of each run. All 640,000 ranges report
at once from 320 nodes to an empty range map, which we call a flood. Steal was 21 s in the first
run, and under 1 s in the others.

    taskset -c 10-31 meridian bench reports --addr A,B,C [--plain]    # members under `taskset -c 0-7`

| reports | time to absorb them, s (3 s is required) | the leader's peak resident memory, MiB (600 MB is allowed) |
|---|---|---|
| packed, as our nodes report | 2.47, 2.32, 2.24 | 479, 474, 481 |
| plain, as TiKV reports | **3.55**, 2.42, 2.33 | 536, 539, 522 |

With those ranges reporting once a minute
(`bench failover --kinds none --faults 4 --ranges 640000`), the peak's p99 was 8.9, 5.4 and 5.3 ms,
and its p99.9 was 13.6, 10.2 and 7.1 ms. The floor's p99 in the same runs was 6.0, 5.5 and 5.7 ms.

**A flood at the peak more than doubles the p99, in three runs of four: a miss.** Here the members
have cores 0-9, the gateways 10-27, and the reports 28-31. `bench timestamps --save`, and
`bench merge --phases-at`, cut the run where the flood began and where its routes could be read
back. "Before" is the run's first three seconds.

| reports | the flood took | median before, ms | median during, ms | p99 before, ms | p99 during, ms | ratio of the p99s | longest wait, ms |
|---|---|---|---|---|---|---|---|
| packed | 8.6 s | 3.8 | 7.0 | 10.6 | 24.7 | 2.3 | 105 |
| packed | 6.6 s | 2.3 | 4.5 | 7.5 | 13.6 | 1.8 | 25 |
| packed | 5.5 s | 1.6 | 4.0 | 4.7 | 15.9 | 3.3 | 29 |
| plain | 5.7 s | 1.8 | 4.0 | 5.1 | 15.0 | 2.9 | 33 |

The likely cause is that the peak leaves these ten cores nothing to spare, so what the flood uses is
taken from the frontends.

## From idle to four times the peak

At 54a18a7, on the same VM, 5 s for each run:
`bench failover --kinds none --faults 3 --gateways G --rate R`. No request failed and no election
was held. The generator's own lag is part of every wait.

| gateways | timestamps a second | median wait, ms | p99, ms | p99.9, ms | p99 of the generator's own lag, ms | CPU for a million timestamps, s | the floor's median and p99, ms |
|---|---|---|---|---|---|---|---|
| 25 | 15,000 | 0.23 | 0.56 | 0.94 | 0.12 | 102 | |
| 2,500 | 15,000 | 0.33, 0.27, 0.27 | 0.80, 0.66, 0.63 | 1.5, 1.1, 1.2 | 0.3 | 194, 166, 166 | 0.07, 0.33 |
| 5,000 | 1.5 million | 4.5 | 10.4 | 13.6 | 0.08 | 6.0 | |
| 10,000 | 1.5 million | 11.9 | 29 | 41 | 0.09 | 6.2 | |
| 2,500 | 3 million | 3.3 | 6.0 | 19 | 0.09 | 2.9 | |
| 2,500 | 6 million | 4.1 | 18 | 28 | 8.9 | 1.4 | |
| 5,000 | 3 million | 8.1, 7.4 | 22, 18 | 34, 28 | 5.3, 2.6 | 2.9, 2.9 | 7.6, 13 |
| 10,000 | 6 million | 19, 16 | 51, 47 | 64, 59 | 16, 16 | 1.5, 1.6 | 16, 29 |

The wait grows with the number of gateways, and hardly with the rate: the cost is in messages. At 6
million timestamps a second the generator is itself short of CPU. Three members with no client at
all used 0.32 of a core between them.

## Stalls

These ran at bc21ccd, at the peak load. A stall is the longest wait of any gateway, and the worst
includes the victim's return. No request failed, and each loss of a leader cost exactly one
election. Steal was 161 s in the 152 s that the first three kinds took, and at most 10 s in each
later run of 100 s. [The chart](../../docs/failover.svg) is of those first three kinds.

    meridian bench failover --kinds leader-killed,leader-frozen,leader-stopped --chart docs/failover.svg
    meridian bench failover --kinds leader-cut-off,follower-killed,follower-frozen
    meridian bench failover --kinds leader-disk-hung --faults 10
    meridian bench failover --kinds relay-killed,relay-frozen --relays 2
    meridian bench failover --kinds leader-killed,leader-frozen,leader-stopped --faults 5 --ranges 640000

| fault | faults | worst stall, ms | median stall, ms | required, ms | aim, ms | longest time until the p99 is normal again, ms |
|---|---|---|---|---|---|---|
| leader killed | 20 | 74 | 54 | 150 | 50 | 132 |
| leader frozen | 20 | 175 | 153 | 300 | 150 | 243 |
| leader stopped (SIGTERM) | 20 | **43** | 30 | 25 | 5 | 386 |
| leader cut off | 20 | 177 | 152 | 300 | 150 | 240 |
| leader's disk hangs | 10 | 393 | 156 | 1,000 | none | 5,127 |
| follower killed | 20 | 60 | 42 | 100 | 20 | **2,287** |
| follower frozen | 20 | 73 | 55 | 100 | 20 | 115 |
| relay killed | 20 | 72 | 22 | 100 | 20 | 241 |
| relay frozen | 20 | 38 | 21 | 100 | 20 | **1,024** |
| 640,000 ranges: leader killed | 5 | 111 | 87 | 150 | 50 | **2,327** |
| 640,000 ranges: leader frozen | 5 | 154 | 141 | 300 | 150 | **2,216** |
| 640,000 ranges: leader stopped | 5 | **114** | 59 | 25 | 5 | **2,287** |

- **A planned handover misses its 25 ms**, in 14 tries of 20, and in every try with 640,000 ranges.
- **The p99 is not always normal within a second.** Normal is within twice the quiet p99. With
  640,000 ranges, every range reports again to a new leader, which is the flood above. The clock of
  the last column starts at the fault, and a hung disk is not felt until the leader next writes, so
  that row says little.
- No aim is reached by the worst fault of any kind.

### With the lease alone, and for stock clients

At 45cee71, on a VM whose **host was busy**: steal was 1.5 to 2.4 s in every second, so read these
as rough.

| `bench failover` with | fault | each stall, ms | errors |
|---|---|---|---|
| `--lease-only` | leader killed | 269, 299, 253 | 0 |
| `--lease-only` | leader frozen | 408, 386, 386 | 0 |
| `--client pd` | leader killed | 726, 772, 1,163 | 48,744 |
| `--client pd` | leader stopped | 175, 260, 341 | 0 |
| `--client pd` | 50 ms CPU hiccup | 120, 129, 87, and no election | 0 |
| `--rate 150000` | leader stopped | 177, 48, 14, 32, 17, 19, 22, 13, 37, 30 | 0 |
| `--rate 150000` | none | 9, 5, 19, 6, 5, 40, 6, 8, 8, 57 | 0 |
| the peak | none | 33, 20, 15, 17, 15, 16, 31, 83, 42, 16 | 0 |

On the lease alone, both failovers miss what is required. Stock clients that talk to members
directly do no better through a killed leader than they did at the baseline. The rows with no fault
give the longest wait in each second: at the peak that alone is most of a handover's 25 ms, but at a
tenth of the peak a handover still stands well above it. With no fault, the peak's p99 was 21.6 ms
with `--lease-only` and 9.2 ms without, which shows only the host's noise.

## Repair

`meridian bench repair` at 45cee71, on that busy VM. **At its default of 300 transfers a second it
measures nothing:** the cluster's ten cores were full before any fault, and the bank's backlog only
grew. Both runs healed by themselves.

| budgets | transfers a second | the bank's p99 with no fault | while a node is repaired | while a rack is repaired | afterwards |
|---|---|---|---|---|---|
| on | 300 | 12.5 s | 26.7 s, for 30 s | 90 s, for 88 s | 99 s |
| off | 300 | 14.1 s | 21.4 s, for 1.7 s | 29.8 s, for 4.1 s | 40 s |
| on | 100 | 27.0 ms | 30.3 ms (1.12 times), for 32 s | **55.7 ms (2.07 times)**, for 77 s | 22.6 ms |
| off | 100 | 24.3 ms | 801 ms (33 times), for 1.5 s | 2,949 ms (121 times), for 4.5 s | 3,609 ms |

The rows at `--rate 100` are one run each, at e3587df, on another VM with about 1 s of steal in each
run. The budgets are what protects the bank. The target of 1.5 times the quiet p99 is met for a
node, and **missed for a rack**.

## The flood again, once it yields to the frontends

At e3587df, which absorbs reports more slowly while the frontends are busy (dcd4fcb). Steal was 41 s
in 112 s. The flood now outlasted the load, so "during" covers its first 7.5 to 8 s.

| reports | the flood took | median before, ms | median during, ms | p99 before, ms | p99 during, ms | ratio of the p99s | longest wait, ms |
|---|---|---|---|---|---|---|---|
| packed | 9.6 s | 3.5 | 6.4 | 16.0 | 29.1 | 1.8 | 121 |
| packed | 10.0 s | 4.2 | 5.8 | 12.5 | 19.2 | 1.5 | 39 |
| packed | 10.2 s | 3.8 | 6.7 | 13.4 | 22.9 | 1.7 | 98 |

The ratio is now under 2, but **this does not prove the change**: the p99 during the flood is no
lower than it was, and the p99 before it is higher on this VM. With 640,000 ranges, a killed leader
cost 91, 104, 119, 109 and 92 ms, and SIGTERM **221, 68, 83, 97 and 90 ms**. The p99 was normal
again only after 2.4 and 2.3 s, so those misses stand.

In the same VM, the peak's p99 was 8.45 ms both with `--lease-only` and without, and a million
timestamps took 5.6 s of CPU. So the quorum check costs nothing that this can show.

## Hiccups

At e3587df, at the peak: `bench failover --kinds cpu-hiccup --faults 197`, and
`--kinds disk-hiccup --faults 110`.

| a pause of 50 ms, on each member in turn | pauses | length of the run | elections | errors | worst stall, ms | median stall, ms | steal |
|---|---|---|---|---|---|---|---|
| CPU | 197 | 225 s | 0 | 0 | 207 | 74 | 841 s |
| disk | 110 | 125 s | 0 | 0 | 38 | 22 | 116 s |

That is **six minutes, and not the thirty that are asked for**. The host was at its busiest during
the first, which added hiccups of its own.
