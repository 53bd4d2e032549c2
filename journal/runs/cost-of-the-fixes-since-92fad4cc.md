# What the fixes since 92fad4cc cost

Neither timestamps, failovers nor transfers show a cost beyond the noise. An earlier timing had transfers slower by 10% or more, and that did not repeat.

The two commits ran alternately, three or four times each, on a virtual machine with 32 cores whose host was busy at times. Each cell has all the runs, in ms. Every answer was checked, and none was wrong.

## At f4cf27cc

The loads were as in the sections below, with timestamps for 4 s. In the third run of f4cf27cc, the machine waited three times as long for its host's cores as in any other.

| wait | 92fad4cc | f4cf27cc |
|---|---|---|
| Our client, p99 | 2.3, 2.2, 2.3 | 2.2, 2.2, 2.4 |
| The polled client, p99 | 2.8, 3.6, 2.0 | 2.7, 2.6, 6.9 |
| PD's client, p99 | 9.6, 8.3, 5.6 | 7.3, 5.3, 8.3 |
| A transfer, median | 20.1, 20.9, 18.6 | 19.6, 18.2, 21.0 |
| A transfer, p99 | 59, 61, 54 | 55, 55, 62 |
| The leader is killed, worst stall | 18.9, 22.0, 22.0 | 20.2, 20.8, 21.1 |
| The leader is frozen, worst stall | 17.8, 17.0, 18.6 | 17.9, 17.8, 18.7 |

## At c520bdb3

The loads were as in the sections below, with timestamps for 4 s.

| wait | 92fad4cc | c520bdb3 |
|---|---|---|
| Our client, p99 | 2.3, 2.2, 2.3 | 2.1, 2.2, 2.1 |
| The polled client, p99 | 3.2, 3.1, 2.8 | 2.7, 3.0, 1.8 |
| PD's client, p99 | 9.3, 5.7, 5.7 | 8.4, 7.6, 5.4 |
| A transfer, median | 20.2, 19.1, 19.8 | 18.6, 22.0, 18.9 |
| A transfer, p99 | 62, 61, 63 | 55, 65, 51 |
| The leader is killed, worst stall | 18.4, 22.4, 20.1 | 20.7, 19.3, 19.0 |
| The leader is frozen, worst stall | 17.1, 17.2, 19.4 | 17.8, 17.1, 17.5 |

## At be794795

The load was as in the next section, but timestamps were taken for 4 s.

| wait | 92fad4cc | be794795 |
|---|---|---|
| Our client, p99 | 26.6, 2.4, 2.7, 2.2 | 5.8, 2.1, 2.2, 2.2 |
| The polled client, p99 | 6.1, 2.1, 6.8, 3.8 | 3.5, 5.3, 3.1, 2.0 |
| PD's client, p99 | 14.1, 9.5, 12.5, 6.9 | 7.4, 8.5, 6.9, 6.0 |
| A transfer, median | 23.2, 20.7, 23.9, 21.8 | 22.5, 24.1, 20.5, 21.8 |
| A transfer, p99 | 73, 61, 82, 71 | 61, 82, 63, 65 |

## At 1744aa9e

The cluster was that of `meridian-lab dev --no-load`, without TLS. `bench timestamps` had 400 gateways, `--skew 1`, and 200,000 requests a second for 5 s. `bench bank` had 100 transfers a second for 10 s.

| wait | 92fad4cc | 1744aa9e |
|---|---|---|
| Our client, p99 | 2.3, 8.4, 7.2 | 2.3, 9.5, 2.2 |
| The polled client, p99 | 5.9, 3.3, 14.8 | 8.6, 12.5, 3.6 |
| PD's client, p99 | 11.7, 9.5, 10.6 | 15.0, 15.1, 7.5 |
| A transfer, median | 23.0, 23.0, 21.6 | 54.3, 25.3, 24.3 |
| A transfer, p99 | 74, 68, 67 | 315, 142, 76 |

## At 311096ad

This was `bench failover --tls`, with the same gateways, and three faults of each kind in each run.

| worst stall | 92fad4cc | 311096ad |
|---|---|---|
| The leader is killed | 19.4, 19.1, 18.1 | 19.5, 33.7, 21.9 |
| The leader is frozen | 18.9, 19.0, 21.1 | 17.4, 21.3, 18.8 |
