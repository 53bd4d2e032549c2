# The view, and the flood

**Problem.** 640,000 ranges from 320 nodes must be absorbed in 3 s and 600 MB, in the process that hands out timestamps.
The main danger is the collector: while it marks, it takes a quarter of the cores, and makes whoever allocates help.

**Every figure here is from a shared machine**, 32 cores with a load average of 20 to 600. In a sampled flood the members' threads
waited for a core longer than they ran. Times are therefore upper bounds, and only alternate runs compare.

## Layout

`go test ./internal/atlas -bench Flood -cpu 8`: one goroutine, reports in the order of a flood.

| 640,000 ranges (2 million) | first flood | bytes a range | one collection |
|---|---|---|---|
| an object for each range, in a tree and maps (`99aad85`) | 1.70 s (6.2 s) | 422 (451) | 54 ms (266 ms) |
| slots and arenas without pointers, in `tidwall/btree` (same commit) | 1.24 s (4.7 s) | 322 (330) | 3 to 18 ms (7 to 12 ms) |

The first row does less work than the second: it has no checks, gaps, totals or feeds. What decided was that its collections
grow with the view, and those of the second do not.

The tree then took 57% of a report's time. Laying a range down needs four calls, each a search, and each comparison
was a cache miss in the arena of keys. A sorted list of leaves (`2952289`) searches once, and keeps eight bytes of each key,
after what the leaf's keys share, beside the tiles. Alternate runs: 1.71, 1.66 and 1.69 s with the tree; 1.22, 1.12 and 1.04 s
with leaves, at 334 bytes a range. It is the one structure here written by hand, so a property test checks it with tiny leaves.

**Go's default doubles a heap that is free to collect.** The leader peaked at 534 to 611 MB with about 210 MB of view.
`machine.PaceCollector` allows garbage in proportion to what must be scanned instead, and the peak fell to 456 to 534 MB.

## The way in

One goroutine absorbs all reports, 128 to a hold of the lock. A full inbox stops its stream being read, so the transport holds the
node back and nothing is retried (TiKV 15184). A newer report replaces a waiting one of the same keys and nodes.

- *One inbox for all streams* (`a9a1b22`) had 320 goroutines queue for it with each plain report. *One for each stream*
  (`610b5aa`) took the leader's CPU for a plain flood from 13.6 s to 10.4 s, one run each.
- *Packs* of 256 reports, in the encoding that the members also mirror, take that to about 7.5 s. Both include the bench's
  read-back. Our nodes pack once they have seen a fence; TiKV and PD's tools cannot.
- Not yielding between batches, and locking the goroutine to a thread, were each tried three times. Neither beat the noise.

## Figures

`meridian bench reports`, three members sharing 8 cores, the bench on 12 others, on `2952289` and later:

| | routes can be read back | leader's peak memory |
|---|---|---|
| 640,000 ranges, packed | 2.80, 2.87, 2.98, 2.99, 3.14, 3.42, 3.42, 3.66, 3.69, 3.93, 4.27, 4.31, 4.46, 4.46 s | 469 to 484 MB |
| 640,000, `--plain` | 4.36, 4.46, 4.72, 5.22, 5.41, 6.82 s, and 13.0 s at a load of 600 | 521 to 534 MB |
| 2 million from 1,000 nodes | 10.3, 12.2 s | 1,058 and 1,064 MB |

So memory is met and growth is linear, but under this load the 3 s was missed more often than met, and always by plain reports.
`seconds` ends when each node's last report can be read and none is later found missing. Reading and checking every route takes 1.3 to
2.8 s more, and is reported as `checked_seconds`.

With 640,000 ranges, the first route came 69 and 131 ms after the leader was killed, and 3.5 and 4.3 s after all three were
restarted. With each range reporting once a minute and each node once a second, the leader used 16 to 20% of a core.

**Not shown here: the timestamps' p99 during a flood.** At 100,000 a second from 200 gateways, the median p99 of a 100 ms window
went from 10.9 to 14.6 ms. At the peak it went from 212 to 522 ms, but the generator itself then lagged by 770 ms, so that run
says nothing. On a quiet machine, run `bench reports` beside `bench timestamps --json` and compare the timeline.

## The flood at peak

With the door loops already filling eight of the ten cores, a flood raised the timestamps' p99 by 1.8 to 3.3 times
([measurements](measurements.md)), where at most 2 is allowed. So while any door is busy, the one goroutine that absorbs reports
now rests 3 ms for each that it works, and back-pressure slows all the rest. On a shared Xeon, alternately, as the range of
each second's typical p99:

| | before the flood | during it | the flood took |
|---|---|---|---|
| at full speed | 1.0 to 2.2 ms; 0.9 to 3.3 | 4.0 to 6.4; 3.5 to 7.0 | 5.0 s; 4.5 |
| resting | 1.6 to 2.3; 2.3 to 3.3 | 1.4 to 2.9; 1.9 to 4.9 | 6.4 s; 6.8 |

Reading every route back afterwards is not paced: one second of it showed 6 to 8 ms. Away from the peak nothing rests.
The rest has since grown to 8 ms: see [busy loops](busy-loops.md).
