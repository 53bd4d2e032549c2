# The range map, and absorbing a flood of reports

**Summary.** The leader must absorb reports of 640,000 ranges from 320 nodes in 3 s and 600 MB, in
the same process that hands out timestamps, where the main danger is Go's garbage collector. The
range map therefore holds no pointers, one goroutine applies all reports, and that goroutine rests
while the frontends are busy. A collection takes 3 to 18 ms instead of 54 ms, and the leader stays
under 600 MB, but on a loaded machine the 3 s were missed more often than met.

> **Changed since.** A new leader [no longer needs all ranges to report](takeover.md), so a flood of
> reports is now rare. Older commits call the range map the *view*, and its package `atlas`.

While the collector marks, it takes a quarter of the cores, and makes every goroutine that allocates
help it.

**Every figure here is from a shared machine,** with 32 cores and a load average of 20 to 600. In
one flood that we sampled, the members' threads waited for a core for longer than they ran. Times
are therefore upper bounds, and only alternating runs can be compared. On a quiet machine [the 3 s
were met](runs/a3ea655.md).

## Layout

`go test ./internal/placement/rangemap -bench Flood -cpu 8` applies reports from one goroutine, in
the order of a flood.

| layout | ranges | time for the first flood | bytes for a range | time for one collection |
|---|---|---|---|---|
| an object for each range, in a tree and maps (`99aad85`) | 640,000 | 1.70 s | 422 | 54 ms |
| | 2 million | 6.2 s | 451 | 266 ms |
| slots and arenas without pointers, in `tidwall/btree` (the same commit) | 640,000 | 1.24 s | 322 | 3 to 18 ms |
| | 2 million | 4.7 s | 330 | 7 to 12 ms |

The first layout did less work than the second: it had no checks, no record of gaps between ranges,
no totals and no feeds of changes. What decided was that its collections grow with the number of
ranges, and those of the second do not.

The B-tree then took 57% of the time of a report. Inserting a range needs four calls, each of which
is a search, and each comparison was a cache miss in the arena of keys. We replaced it with a sorted
list of leaves (`2952289`), which searches once. Each leaf also keeps eight bytes of each key beside
its entries, taken after the prefix that the leaf's keys share. In alternating runs, a flood took
1.71, 1.66 and 1.69 s with the tree, and 1.22, 1.12 and 1.04 s with the leaves, at 334 bytes for a
range. This is the one data structure here that we wrote by hand, so a property test checks it with
tiny leaves.

**By default Go lets a heap double between collections, even one that costs nothing to collect.**
The leader peaked at 534 to 611 MB, with a range map of about 210 MB. `machine.PaceCollector`
instead allows garbage in proportion to the memory that must be scanned, and the peak fell to
between 456 and 534 MB.

## The way in

One goroutine absorbs all reports, and takes the range map's lock for 128 at a time. When a stream's
inbox is full, the leader stops reading that stream. Flow control then holds the node back, and
nothing is retried. (Retries fed the overload in TiKV's issue 15184.) A newer report replaces one
that is still waiting, if both have the same keys and nodes.

- With *one inbox for all streams* (`a9a1b22`), 320 goroutines queued for it with every report. *An
  inbox for each stream* (`610b5aa`) took the leader's CPU time from 13.6 s to 10.4 s, in one run
  each. That is for a flood of *plain* reports, with one in each message, as PD's protocol has them.
- *Packs* of 256 reports take that to about 7.5 s. They use the same encoding as route sync between
  the members. These figures include the time in which the benchmark reads the routes back. Our
  nodes send packs once they have seen a fence, which tells them that the coordinator is Meridian.
  TiKV and PD's tools cannot.
- We also tried not yielding between batches, and locking the goroutine to a thread, three times
  each. Neither gained more than the noise.

## Figures

These are from `meridian bench reports` on `2952289` and later commits. Three members shared 8
cores, and the benchmark had 12 others.

| flood | time until the routes can be read back, in each run | the leader's peak memory |
|---|---|---|
| 640,000 ranges, packed | 2.80, 2.87, 2.98, 2.99, 3.14, 3.42, 3.42, 3.66, 3.69, 3.93, 4.27, 4.31, 4.46, 4.46 s | 469 to 484 MB |
| 640,000 ranges, `--plain` | 4.36, 4.46, 4.72, 5.22, 5.41, 6.82 s, and 13.0 s at a load average of 600 | 521 to 534 MB |
| 2 million ranges from 1,000 nodes | 10.3, 12.2 s | 1,058 and 1,064 MB |

So the target for memory is met, and growth is linear. But under this load the 3 s were missed more
often than met, and always with plain reports. The benchmark's `seconds` ends when each node's last
report can be read, provided that no report is later found missing. Reading and checking every route
takes 1.3 to 2.8 s more, which it reports as `checked_seconds`.

With 640,000 ranges, the first route was served 69 and 131 ms after the leader was killed, and 3.5
and 4.3 s after all three members were restarted. With each range reporting once a minute and each
node once a second, the leader used 16 to 20% of a core.

**These runs do not show the timestamps' p99 during a flood.** At 100,000 timestamps a second from
200 gateways, the median p99 of a window of 100 ms went from 10.9 to 14.6 ms. At the peak load it
went from 212 to 522 ms, but the load generator itself then lagged by 770 ms, so that run says
nothing. To measure it on a quiet machine, run `bench reports` beside `bench timestamps --json`, and
compare the timeline before and during the flood.

## A flood at the peak load

The frontends' loops already fill eight of the ten cores at the peak. A flood then [raised the
timestamps' p99 by 1.8 to 3.3 times](runs/measurements.md#reports), where at most 2 times is
allowed. So while any frontend is busy, the goroutine that absorbs reports rests for 3 ms after each
millisecond of work, and back-pressure slows the nodes. These are two alternating runs of each on a
shared Xeon. A cell spans each second's typical p99.

| the leader absorbs reports | run | p99 before the flood | p99 during it | the flood took |
|---|---|---|---|---|
| at full speed | first | 1.0 to 2.2 ms | 4.0 to 6.4 ms | 5.0 s |
| | second | 0.9 to 3.3 ms | 3.5 to 7.0 ms | 4.5 s |
| with rests | first | 1.6 to 2.3 ms | 1.4 to 2.9 ms | 6.4 s |
| | second | 2.3 to 3.3 ms | 1.9 to 4.9 ms | 6.8 s |

Reading every route back afterwards is not paced, and one second of that showed a p99 of 6 to 8 ms.
Away from the peak load, nothing rests. The rest has since grown to 8 ms: see [busy
loops](busy-loops.md#what-it-costs).
