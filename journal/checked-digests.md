# Why all ranges kept reporting, and loading routes in bulk

In [the third run on real machines](runs/whole-target.md), all 4 million ranges reported again in every term, and a member took over 30 s to load its routes. The reports were
caused by one recovery, and not by the elections. Nodes now answer a recovery with digests too, differing buckets are compared range by range, and routes are bulk loaded.

## What the logs showed

The first guess was that digests fail at this size. But `status` lacked no report after the five changes of leader before the recovery, except at a leader that was still loading.
A recovery may lose the route watermark, so every range must then be fresh, after a quorum check, **within one term**. That took reports, at about 50,000 a second. In the six
minutes that followed there were over 15 terms, and each began again.

| option | outcome |
|---|---|
| Carry each range's check over to the next term | Not built. Route sync would have to replicate it, and the planner needs freshness in its own term anyway. |
| Take the lists of followed ranges for checks | Not built. They do not wait for the notaries, as the reply to a check does. |
| Make the checks first, and then send a digest | Built. It needs no new message, and the checks pass only between storage nodes. |

With three real nodes and 600 ranges, all were fresh 50 ms into the recovered member's term, after 0, 27 and 200 reports. Those were of ranges that still waited for a witness
when the digest was made. So a range that a digest withholds is now itemized later, and does not report either.

## Digests of large nodes

| option | outcome |
|---|---|
| More buckets | Not built. With 4,096, a digest takes 32 kB even when nothing differs, and the map 2 million buckets. |
| The leader sends its fingerprints, and the node a second digest | Not built. One range that is still changing would keep its whole bucket stale. |
| The node sends the fingerprints of the differing buckets | Built. An item takes about 14 bytes, and a report about 77. |

## Packets after the loss of a zone

By reading, a node sent a pack in each round trip, however few reports were due, and questions were batched only while 16 streams waited. So a leader that kept up could get a message
and an answer for each of 1.3 million new leaders. Receipts now share a rate of 2,000 a second, and questions are batched beyond 1,000 messages a second.

Each range with a replica in the zone still reports that as down, and again as up. The leader could infer both from heartbeats, but the planner's evidence for removing a replica
would then no longer be a report. That was not attempted.

## Loading routes

The load was limited by one core, and by page faults. `rangemap.Build` now lays parts of the map out on up to four cores, outside the lock.

| 4 million routes, on six crowded cores, in single runs | before | after |
|---|---|---|
| `BenchmarkLoadAFileOfFourMillion`, s | 7.8 | 3.8 |

On real machines under the whole load, four loads then took 7, 8, 13 and 22 s. On one machine, with all three members on four cores, routes returned 15 s after a cold start, against 25 s.

One core joins the parts, and takes 2.4 s in the benchmark, mostly in cache misses for the IDs, the nodes' lists and the buckets. The first version kept the earlier of two routes that overlap.
A file begins with the cluster's first range, so that would have left all others to the slow path. Old routes of a table that grows at one end would have taken quadratic time,
so a leaf of the tiling now remembers the version that all its keys have reached. Both were found by reading.

The 10.8 s without a route had another cause too: the loading leader tried to hand over only once. It now repeats that, and a handover by hand waits for its successor's routes.

## A second reading

A model read route sync and the receipts for a route that goes back, or a stale range that counts as fresh. It found one gap. The reports of a node that a rebuild has given up were refused,
but its digest was not, so its old routes could become fresh for the planner. No client could be given those anew, since only a leader that was up to date took digests. With checked
digests one could have been, so both are now refused, and nodes send checked digests only from format level 2.
