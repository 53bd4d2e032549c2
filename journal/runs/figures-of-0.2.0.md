# The figures that the manual of 0.2.0 gave

The manual now describes one build. These are its earlier figures, which are of 0.2.0 or of the builds that each section names. Several have not been measured again:
those on many machines, idle zones, slow links, and the repair beside PD's.

## Timestamps on one machine

Three members had 10 cores of an EPYC VM, and the gateways had the other 22. These are p99 waits in
ms, from three alternating runs of `bench all` for 4 s. Its flags `--gateways`, `--rate`, `--skew`,
`--ranges` and `--client` set each load. Both releases met the gateways of 0.2.0. Release 0.1.1 ran
without TLS, under which it cannot take 10,000 gateways.

| load | 0.1.1, without TLS | 0.2.0, with TLS | target |
|---|---|---|---|
| 10,000 uneven gateways, 2 million a second | 15 to 16 | 16 to 18 | 10 |
| The same, with lookups, 500 storage nodes and 200,000 ranges | not run | 30 to 34 | 10 |
| 2,500 even gateways, 1.5 million a second | 3.4 to 5.2 | 4.3 to 11 | 2 |
| The same, with PD's stock client | 33 to 37 | 43 to 59 | 22 |
| 250 gateways, 15,000 a second | 1.1 to 1.3 | 1.2 to 1.3 | 0.5 |

So **0.2.0 with TLS is slower than 0.1.1 without, and misses every target.** With 640,000 ranges
and 1.5 million a second, a late build of 0.2.0 stalled for 30 to 68 ms when its leader was killed,
and for 25 to 33 ms when that was frozen.

## Against PD

**Release 0.2.0 has no valid comparison at the peak.** Off peak, with TLS, 25 gateways and 15,000
timestamps a second on one shared machine, the median wait was 0.5 to 0.7 ms with PD. With Meridian
it was 0.3 to 0.5 ms through its own client, but 1.1 to 2.2 ms through the stock one.

The table has three alternating runs from before 0.1.0, without TLS, on nine VMs at least 3 ms apart:
three servers of 4 cores, and six load generators. The peak is 2,500 gateways that ask for 1.5
million timestamps a second.

| | PD | Meridian, stock client | Meridian, its own client |
|---|---|---|---|
| Median wait at the peak | 95 to 109 ms | 28 to 34 ms | 17 to 22 ms |
| p99 at the peak | 239 to 313 ms | 52 to 77 ms | 36 to 43 ms |
| Stall when the leader is killed | 22 to 24 s | 1.7 s, with errors | 0.16 to 0.18 s |
| Stall when it is paused for 16 s | over 53 s | 6 to 17 s, with errors | 0.15 to 0.17 s |
| Median wait of a lone gateway | 4.2 to 6.2 ms | 5.2 to 5.4 ms | 4.4 to 4.5 ms |

PD's stalls are mostly backlog. It gave no timestamp for 5 to 7 s after a kill, and for 12 to 13 s
after a pause.

On twelve machines of one core, with our storage nodes under both, a dead node was repaired in 20 s
against PD's 21 s. **A dead rack took 55 s against PD's 46 s.** The p99 of transactions rose 1.7 to
7 times during repair.

## On many machines

These VMs carried only 20,000 to 130,000 requests and answers a second each, which was the limit.
The load was 1.5 million timestamps a second, and the builds are from before 0.1.0.

| cores of a member | gateways | relays | p99 in ms |
|---|---|---|---|
| 8 | 2,500 | 0 | 51 to 55 |
| 8 | 2,500 | 6 | 24 |
| 4 | 2,500 | 0 | 35 to 43 |
| 4 | 2,500 | 10 | 35 to 39 |
| 4 | 10,000 | 0 | 134 to 138 |

Late builds of 0.2.0 ran on 151 such VMs in three zones, under TLS, with 10,000 gateways, 48 relays,
2 million timestamps a second, 504 storage nodes and 4 million ranges. Each row is of one run. The
last had 240 storage nodes and 480,000 ranges. No timestamp or balance was wrong.

| fault | p99, ms | stall, s | longest gap in one caller's transfers, s |
|---|---|---|---|
| None | 50 | 0.2 | 1.0 |
| A storage node dies | 57 | 0.3 | 2.4 |
| A rack dies | 51 | 0.3 | 3.1 |
| Half of the relays lose power | 85 | 2.0 | 2.1 |
| The leader's zone is cut off, and returns (a later build) | 68 | 0.4 | 9.9 |
| Two members lose power for 11 s | | 18 | 20 |
| All gateways restart | 4,700 | 12 | 7.0 |
| 2+2+1: a near zone is cut off, and returns | 167 | 0.7 | 56 |

The node's repair took 1.5 times the least that the budgets allow. In another run of that later
build, the gap for a zone was 20 s, and routes stopped for up to 25 s.

## Zones

These are medians for an idle cluster of 0.2.0 under TLS, on one machine, with the gateway and the
leaders in east. Zones are 2 ms apart, but the last of [2+2+1](../../docs/sites.md) is 30 ms away.

| layout | timestamp | read | transfer between two accounts |
|---|---|---|---|
| three zones | 3 ms | 9 ms | 45 ms |
| three zones, west down | 3 ms | 18 ms | 78 ms |
| 2+2+1 | 3 ms | 15 ms | 85 ms |
| 2+2+1, west down | 31 ms | 94 ms | 412 ms |

At the peak, a freeze of the leader's zone stalled timestamps for up to 50 ms in three zones, and
311 ms in 2+2+1. With three sites 20 ms apart, the p99 was 50 ms at the peak. At a light load it was
23 ms, and 43 ms with the stock client.

## Slow links

In builds before 0.1.0, the p99 at the peak was back near its usual figure within 1 s after one
machine or link turned slow or lossy. These were the exceptions to [P8](../../docs/promises.md#the-promises):

- With UDP blocked everywhere, a request waited 0.6 s, and the p99 stayed 1.5 to 5 times as high.
- With the leader's link capped, timestamps and routes waited up to 0.3 s.
- A stock client took up to 9 s to leave a frontend that had failed.

## What gateways and ranges cost a member

These are single runs of 0.2.0 under TLS, with three members on 10 cores of an EPYC VM.

| at each member | 10,000 idle gateways | 4 million ranges |
|---|---|---|
| resident memory | 600 MiB | 1.9 GiB, up to 0.5 GiB of garbage, and 0.6 GiB more at the leader while a zone is lost |
| files | 10,070 descriptors | 300 MB, growing to three times that between rewrites |
| to connect or report | 20 s of processor time | 28 to 41 s |

Beside 2 million timestamps and 10,000 lookups a second, the members answered a further 9,300 to
11,100 lookups a second from our client, or 2,100 to 2,800 by gRPC. Through the route feed, one
gateway then loaded 640,000 routes in 0.5 to 9 s, but 2,500 at once had not finished after 90 s.
Under that load, a restarted member took 7 to 22 s to load 4 million routes.
