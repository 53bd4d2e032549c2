# What the fixes of 0.1.1 cost a timestamp

In the first series, nothing measurable without TLS, and with TLS the p99 wait rose by about 1 ms, or a third. In
[a later one](#a-later-series) it rose by 1 to 5 ms, also without TLS. The cause was not traced, and
each gateway's new [polls for revocations](../bugs/revoked-member.md) are the likeliest. In [a third](#a-third-series) the
difference was within the noise. [The last](#a-fifth-series) showed none without TLS, and up to 4 ms with it.

8581d2a and 5fa6508 ran alternately, four times each, on a quiet 32-core EPYC VM. The load was the peak: 2,500
gateways and 1.5 million timestamps a second, for about 6 s a run. Every run reached that rate, and none had a wrong answer.

    meridian-lab bench failover --kinds none --faults 3 [--tls | --client pd]

| client | figure | 0.1.0, least | 0.1.0, most | 0.1.1, least | 0.1.1, most |
|---|---|---|---|---|---|
| ours | p99 wait, ms | 2.8 | 3.4 | 2.8 | 3.1 |
| ours | server CPU for a million timestamps, s | 6.14 | 6.26 | 6.14 | 6.21 |
| ours, with TLS | p99 wait, ms | 3.3 | 4.0 | 4.1 | 5.2 |
| ours, with TLS | p99.9 wait, ms | 4.0 | 5.1 | 7.5 | 10.2 |
| ours, with TLS | server CPU for a million timestamps, s | 6.17 | 6.35 | 6.21 | 6.41 |
| PD's | p99 wait, ms | 28 | 35 | 29 | 33 |
| PD's | server CPU for a million timestamps, s | 6.42 | 6.50 | 6.38 | 6.45 |

## The wrapper of PD's client

An earlier series, of 45b84ca on a noisier VM, had PD's client wrapped with package `stockclient`. The 22 cores of the
load then reached only 1.03 to 1.27 million timestamps a second, and fell seconds behind. So the wrapper's goroutine for
each call costs a gateway much processor time. The benchmark cancels no single call, and now leaves the wrapper out.

In that series our own client's p99 was 5 to 24 ms for 0.1.0 and 8 to 19 ms for 0.1.1. With TLS it was 6 to 19 ms
against 10 to 74 ms.

## A later series

8581d2a and 6081c74 ran alternately, four times each, on a noisier VM, with the same load. 6081c74 has the later fixes too, such
as [stolen-secret](../bugs/stolen-secret.md), though no secret was renewed in these runs. None had a wrong answer. The relays were
added with `--tls --relays 2`.

| client | figure | 0.1.0, least | 0.1.0, most | 0.1.1, least | 0.1.1, most |
|---|---|---|---|---|---|
| ours | p99 wait, ms | 3.5 | 5.2 | 4.4 | 8.4 |
| ours, with TLS | p99 wait, ms | 4.9 | 7.2 | 7.0 | 12.6 |
| ours, with TLS and relays | p99 wait, ms | 9.9 | 14.3 | 10.0 | 12.6 |
| PD's | p99 wait, ms | 33 | 46 | 34 | 37 |

Our client's p99 was longer in each of the four pairs: by 0.9 to 3.9 ms without TLS, and by 1.1 to 5.4 ms with it. The first
series had shown no such cost without TLS, and we have not traced it. All runs together took 6% more processor time, start-up included.

## A third series

8581d2a and 13ddda6 ran alternately, four times each, with the same load. 13ddda6 also has [pausing-relay](../bugs/pausing-relay.md),
which adds some arithmetic to each answer at a gateway. Every run reached the rate, and none had a wrong answer.

| client | figure | 0.1.0, least | 0.1.0, most | 0.1.1, least | 0.1.1, most |
|---|---|---|---|---|---|
| ours | p99 wait, ms | 2.9 | 10.1 | 2.9 | 4.4 |
| ours, with TLS | p99 wait, ms | 4.1 | 11.6 | 4.5 | 6.0 |
| ours, with TLS and relays | p99 wait, ms | 8.4 | 12.0 | 8.7 | 10.2 |
| PD's | p99 wait, ms | 31 | 37 | 30 | 36 |

The VM was noisy in the first two runs of 0.1.0. In the two quiet pairs, our client's p99 with TLS was 0.4 and 0.6 ms longer, and without
TLS 0.3 ms longer and 0.2 ms shorter. All runs together took 5.5% more processor time, start-up included.

## A fourth series

8581d2a and 5e81c87 ran alternately, four times each, with the same load, on a noisy VM. 5e81c87 also lets a gateway's
[second word](../bugs/revoked-member-alone.md) lapse. Every run reached the rate, and none had a wrong answer.

| client | figure | 0.1.0, least | 0.1.0, most | 0.1.1, least | 0.1.1, most |
|---|---|---|---|---|---|
| ours | p99 wait, ms | 7.3 | 13.2 | 5.4 | 23.9 |
| ours, with TLS | p99 wait, ms | 9.9 | 12.1 | 9.9 | 22.5 |
| ours, with TLS and relays | p99 wait, ms | 15.6 | 21.1 | 12.7 | 20.5 |
| PD's | p99 wait, ms | 46 | 55 | 46 | 50 |

The worst runs of 0.1.1 were about 10 ms longer than those of 0.1.0, and the best ones no longer. All runs together took 7.4% more
processor time, start-up included.

## A fifth series

8581d2a and 315169a ran alternately, four times each, with the same load, on a quieter VM. Every run reached the rate, and none had a
wrong answer.

| client | figure | 0.1.0, least | 0.1.0, most | 0.1.1, least | 0.1.1, most |
|---|---|---|---|---|---|
| ours | p99 wait, ms | 3.3 | 4.4 | 3.2 | 4.2 |
| ours, with TLS | p99 wait, ms | 4.1 | 5.1 | 4.6 | 8.8 |
| ours, with TLS and relays | p99 wait, ms | 8.4 | 10.8 | 8.4 | 11.3 |
| PD's | p99 wait, ms | 31 | 38 | 31 | 35 |

With TLS, our client's p99 was 3.9, 0.8 and 0.4 ms longer in three pairs, and 0.4 ms shorter in one. All runs together took 5.3% more
processor time, start-up included.
