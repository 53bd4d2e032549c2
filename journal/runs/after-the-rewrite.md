# Timing after the rewrite

Issue 17 asks that the peak and the stalls stay unchanged. We timed the build from before the
rewrite, abf6fe5, alternately with the one after it. On a quiet host the peak is unchanged, and the
median stalls are about 2 ms apart at most. **The worst stalls were longer, and so was the p99 wait on 4 cores at
150,000 timestamps a second.** The storage node's ban check seems to cost the bank 1 to 2 ms.

Each series had a fresh EPYC VM of 32 cores, and abf6fe5 ran first in each pair. A cell lists its
runs in order, and none is left out. The wait for the host is the steal time of all cores together.
No run whose figures we have had an error or a wrong answer.

## The timestamps

The command is `meridian-lab bench failover` (`meridian bench failover` on abf6fe5), with 2,500
gateways at 1.5 million timestamps a second and members on 10 cores, unless a row says otherwise.
The UDP floor is the same program in both columns, run beside each build.

### On a quiet host

These ran with `--kinds none --faults 2`, and then with `--ranges 640000 --faults 3` for the stalls.

| figure | abf6fe5 | 294ebf8 |
|---|---|---|
| wait for the host, s | 2.6, 2.1, 0.6 | 2.6, 1.3, 0.6 |
| 10 cores: p99, ms | 3.55, 2.99, 2.82 | 3.46, 3.04, 3.30 |
| 4 cores: p99, ms | 14.7, 10.1, 13.8 | 13.6, 11.4, 12.9 |
| 4 cores: longest wait, ms | 63, 29, 70 | 97, 95, 67 |
| 4 cores: the generator's longest lag, ms | 34, 13, 52 | 53, 59, 40 |
| the UDP floor's p99 on 4 cores, ms | 9.4, 11.1, 14.1 | 10.9, 11.0, 13.3 |
| 150,000 a second: cores used | 3.43, 3.36, 3.44 | 3.55, 3.28, 3.29 |
| 150,000 a second: p99, ms | 1.61, 1.59, 1.60 | 1.69, 1.56, 1.54 |
| 4 cores, 150,000 a second: p99, ms | 2.4, 2.3, 2.5 | **17.3, 5.2**, 2.3 |
| 4 cores, 150,000 a second: cores used | 3.04, 3.01, 3.09 | **3.80, 3.24**, 2.99 |
| leader killed: stalls, ms | 32, 39, 36; 35, 31, 35; 32, 33, 34 | 30, 35, 33; 29, 31, 32; 30, 39, 32 |
| its return: worst stall, ms | 15, 15, 12 | 15, 20, 13 |
| leader frozen: stalls, ms | 32, 34, 32; 29, 29, 31; 28, 29, 32 | 28, 34, 35; 31, 33, 34; **61**, 29, 30 |
| its return: worst stall, ms | 56, 50, 40 | 47, 44, 40 |
| planned handover: stalls, ms | 17, 31, 33; 14, 19, 21; 14, 24, 25 | 16, **41, 40**; 16, 24, 19; 11, 31, 17 |
| its return: worst stall, ms | 14, 15, 16 | 13, 16, 12 |

### On a busy host

This series came first, with `--kinds none --faults 6`. **The new build was worse at the peak in all
three pairs.** It also waited longer for the host in each of those six measurements, so the
series cannot tell the build from the host. Four faults of each kind ran too, and the benchmark
exited with success, but a mistake in our summary script lost their figures.

| figure | abf6fe5 | 7e2a520 |
|---|---|---|
| wait for the host in the whole run, s | 591, 136, 411 | 513, 486, 555 |
| 10 cores: p99, ms | 11.9, 10.1, 17.5 | 65, 20, 45 |
| its wait for the host, s | 10, 9, 15 | 108, 20, 53 |
| 4 cores: p99, ms | 33, 25, 124 | 136, 89, 283 |
| its wait for the host, s | 15, 7, 21 | 81, 15, 104 |
| the UDP floor's p99 on 4 cores, ms | 13.0, 14.0, 13.7 | 13.9, 12.5, 12.6 |
| 150,000 a second: cores used | 4.0, 5.1, 4.9 | 4.4, 4.0, 4.4 |
| 150,000 a second: p99, ms | 10.0, 10.1, 112 | 12.5, 5.4, 3.8 |
| its wait for the host, s | 21, 46, 89 | 30, 12, 16 |
| 4 cores, 150,000 a second: p99, ms | 10.1, 8.6, 161 | 43, 18, 9.3 |
| its wait for the host, s | 0.2, 8, 104 | 47, 29, 12 |

### A light load on 4 cores, once more

The next suspect was that a loop now [spins for a fixed 500 µs](../tuning-numbers.md) after its last
work. So a third build had the old rule again in `Waiter.Worked`: each piece of work earns 100 µs,
up to 1 ms. It ran just after each run of 294ebf8. Semicolons separate the three rounds.

| 4 cores, 150,000 a second | abf6fe5 | 294ebf8 | 294ebf8 with the old rule |
|---|---|---|---|
| p99, ms | 3.2, 2.8; 4.5, 3.4; 4.4, 5.6, 5.2, 7.8 | 3.9, 3.1; 17, 28; 24, 3.6, 7.9, 9.4 | 2.6, 2.4; 23, 17; 8.1, 5.3, 4.8, 4.1 |
| cores used | 3.5, 3.4; 3.5, 3.3; 3.5, 3.4, 3.4, 3.6 | 3.2, 3.2; 3.6, 3.6; 3.8, 3.5, 3.6, 3.9 | 3.2, 3.1; 3.6, 3.7; 3.7, 3.6, 3.5, 3.5 |
| wait for the host, s | 0.1, 0.1; 0.2, 0.4; 3.1, 0.8, 0.4, 0.4 | 0.1, 0.1; 28, 33; 1.1, 2.6, 3.6, 1.0 | 0.1, 0.1; 23, 33; 0.9, 3.4, 0.6, 0.8 |

The old rule was better in six pairs of eight, which suggests the cause but does not prove it. The
fixed time was kept because it measured better at the peak, and we did not time the peak with this
third build. The old rule is the one that all earlier figures were measured with, so bd09fdc restores it.

In three more pairs, the longest waits with no fault were as follows. The generator was itself 76 and
63 ms late in the two long ones. That series did not keep its p99 figures.

| longest wait, ms | abf6fe5 | bd09fdc |
|---|---|---|
| the peak, 10 cores | 16, 13, 14 | 12, 18, 11 |
| the peak, 4 cores | 46, 28, 22 | 34, 89, 82 |
| 150,000 a second, 4 cores | 13, 17, 16 | 16, 11, 10 |

A last series did keep them, on a noisier VM. **It cannot show that the regression is gone.** At 150,000 a
second both builds were several times slower than before, and the new one was slower in all three pairs.

| figure | abf6fe5 | 02fdd22 |
|---|---|---|
| p99 at the peak, 10 cores, ms | 24.4, 3.3, 10.4 | 4.9, 4.1, 4.0 |
| p99 at the peak, 4 cores, ms | 57, 15.0, 77 | 16.3, 14.9, 18.9 |
| p99 at 150,000 a second, 4 cores, ms | 14.6, 13.4, 8.4 | 17.9, 15.4, 9.1 |
| wait for the host, s | 41, 0.9, 46 | 5.8, 3.4, 1.9 |

## Repair, and the cost of the ban check

These are two pairs, on the VM of the last table, of `bench repair --budgets on --stores 12 --ranges
240 --filler-bytes 1000000 --rate 30 --accounts 2000 --server-cores 7`. [Issue 16's
figures](../throttle.md) had 600 ranges with 4 MB real in each. The bounds here are only 6.6 s for
the node and about 17.5 s for the rack, so a fixed delay weighs more in the ratios.

| figure | abf6fe5 | 294ebf8 |
|---|---|---|
| wait for the host, s | 0.3, 69 | 0.5, 13 |
| the bank's quiet p50, ms | 9.1, 9.5 | **10.8, 12.0** |
| its quiet p99, ms | 18.7, 21.2 | **23.3, 29.5** |
| its p50 before the quiet phase, ms | 10.0, 9.6 | 9.4, 13.8 |
| its p50 after the repairs, ms | 8.8, 15.8 | 10.0, 9.7 |
| its p99 while a node is repaired, ms | 22.1, 59.0 | 27.3, 26.4 |
| its p99 while a rack is repaired, ms | 20.2, 39.4 | 26.5, 21.1 |
| a node's repair, over the bound | 1.49, 1.33 | 1.35, 1.31 |
| a rack's repair, over the bound | 1.14, 1.17 | 1.14, 1.14 |

Only the first pair had a quiet host. There the bank's p50 was 1.2 to 2.3 ms higher in six phases of
seven, and its p99 was 3 to 8 ms higher. One pair is weak evidence, and the builds differ in more
than the [ban check](../range-recover.md). Repair is no slower.
