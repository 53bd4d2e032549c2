# The route feed

A Router fetched one route for each miss, from the leader, so a fleet of 2,500 would have needed a day to learn 640,000 routes. The leader now cuts its map into a signed
Merkle tree of pages, which followers and relays copy and serve, with patches from one edition to the next. A route takes 30 bytes to send and 38 to keep, where it took 440.
[Package routefeed](../client/routefeed/doc.go) has the argument, and [the manual](../docs/route-feed.md) the wire format.

## The options

Only the last was built.

| option | objection |
|---|---|
| Followers answer from their own range maps, after a ReadIndex. | A follower may hold a route that the watermark does not cover yet, and stamps mean nothing in another map. Relays have no map, and could prove nothing. |
| A snapshot and a log of changes, numbered by the leader. | Each failover would start every gateway afresh: 120 MB for each of 10,000. |
| Each page signed by itself. | A relay could replay an old page, since nothing says that it is still current. |
| A Merkle tree alone, with no patches. | One change would cost each gateway three blocks, or about 25 KB. |
| Changes as signed lists of routes, which a gateway merges by epoch. | It needs a second way to prove and to order routes, and a false epoch would outlast its purge. |
| Pages without leaders. | A zone's loss would cost nothing, but two first requests in three would go to a follower. |
| A Merkle tree that is cut by content, with patches that are only hints. | A gateway copies and hashes about 25 KB for each change. |

To show a relay's head to be new, we first meant to have the leader sign a tree of the gateways' nonces. But a gateway can already get a timestamp that no relay can forge or
replay. So the leader dates each edition with one, and a gateway demands a date above its own. One signature then serves any number of gateways.

The feed is off by default, because a program that touches ten keys should not load 120 MB. Starting it after some number of misses was weighed and left: memory would then
jump at a moment that nobody chose.

## Pages must yield to the network too

The work gate sees only the processors. We had taken that for enough. But on a loopback that `tc` limited to 400 Mbit/s, with a queue of 500 ms, 80 gateways that loaded 60,000
routes each made every timestamp wait behind the pages. So a server now times a timestamp through its own frontend every 10 ms, and slows its pages when that is late.
These runs were on three cores of a busy machine, with a steady p99 of 2.5 to 6.8 ms. The first two builds alternated.

| limit on pages | timestamps' p50, ms | p99, ms | all loaded after, s | elections |
|---|---|---|---|---|
| none | 250 | 528 | 2.9 | 0 |
| none | 133 | 260 | 2.9 | 0 |
| none | 145 | 252 | 2.9 | 0 |
| by delay, from 100 MB/s | 0.4 | 193 | 5.4 | 1 |
| by delay, from 100 MB/s | 0.8 | 102 | 4.7 | 0 |
| by delay, from 100 MB/s | 0.5 | 109 | 4.6 | 0 |
| by delay, from 16 MB/s, growing faster | 0.4 | 21 | 3.9 | 0 |
| by delay, from 16 MB/s, growing faster | 0.4 | 32 | 4.0 | 0 |
| by delay, from 16 MB/s, growing faster | 0.5 | 49 | 4.3 | 0 |

That is still 7 to 9 times the steady p99. On a simulated link of 100 Mbit/s, one answer of 128 KiB is late by itself, and pages get only a fifth of the link.

## On 32 cores

These are single runs of `meridian-lab bench all` at dabb528e, under TLS, with three members on 10 cores and 640,000 ranges on 500 nodes. The host was starved: its
processors waited for 1 to 5 s in each second. No answer was wrong, and there was no election. A route took 37 bytes. **No target for time was shown to be met.**

| gateways | timestamps a second | event | result | steady p99, ms | p99 in the event, ms |
|---|---|---|---|---|---|
| 2,500 | 500,000 | feed-one | 5.7 s for the first gateway, 9.0 s for the next | 45 | 32 |
| 2,500 | 1,500,000 | feed-one | 5.2 s for the first gateway, 0.48 s for the next | 29 | 20 |
| 2,500 | 500,000 | feed-one | the run's time limit ended it | 10 | 13 |
| 2,500 | 500,000 | feed-fleet, 2,500 callers | unfinished at the run's time limit, after about 90 s | 45 | 35 |
| 2,500 | 1,500,000 | feed-fleet, 200 callers | unfinished at the run's time limit, after about 20 s | 29 | 13 |
| 2,500 | 500,000 | cold-routers, by lookups alone | 10,100 routes a second | 45 | 54 |
| 10,000 | 500,000 | feed-changes | p50 0.57 s, p99 1.17 s, worst 1.47 s | 291 | 203 |
| 10,000 | 2,000,000 | feed-changes | unfinished after 19 s | 234 | 96 |
| 10,000 | 500,000 | feed-dead-zone | 4.4 KB a second to a gateway; the leader itself lacked some new leaders after 30 s | 291 | 204 |

A run with 4 million ranges did not finish its set-up in the 45 s that it was given. The runs with 10,000 gateways had no control without the feed, so it is not known
whether the feed caused their steady p99. Beside a light load on three cores, one gateway took 2.3 s while the servers first cut and copied the pages, and the next 0.35 s.
In one process, cutting 100,000 routes takes 36 ms, and loading them 8 ms.

One cause of the slowness was then reproduced on a simulated link: the limit on pages took a busy server's jitter for a queue, and stayed near its least. It now needs two
late probes in a row. That took the simulated rate from 2 to over 100 MB/s, and was not measured on 32 cores.
It costs something on the link of 400 Mbit/s: in two runs, timestamps had a p50 of 1.2 ms, and a p99 of 70 and 107 ms.

## What is still open

- The work gate's least budget, a quarter of a core, may be the next limit. Its estimates for the feed, 20 µs an answer and 2 ns a byte, are guesses.
- The feed lags by up to 0.7 s, so it is no evidence for [a route check](bugs/former-replica.md).
- A gateway that wants one span is still sent the patches of all keys.
- A zone's moved leaders take about 2 minutes to arrive with 640,000 ranges, and 11 with 4 million, by calculation. Other changes of leader queue behind them. Changes of epoch do not.
- Without the feed, `Router.Scan` makes one lookup for each range.
