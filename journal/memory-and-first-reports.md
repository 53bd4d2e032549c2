# A member's memory, and the first reports

**Summary.** At 4 million ranges a member took 2.6 GiB, and their first reports took 55 to 79 s. It now takes 1.5 GiB, because a range is a quarter smaller, gateways keep no
connections, and the garbage is a twelfth of the heap and not a third. **First reports take 28 to 41 s, and miss their target of 25.**

## The bytes of a range

`go test ./internal/placement/rangemap -bench Flood` measured 392 bytes before, and 308 before the index was replaced. The parts are calculated, for three replicas and keys of 18 bytes.

| bytes | before | after | how |
|---|---|---|---|
| slot | 144 | 112 | Loads are `float32`. The leader is a place among the replicas. One term serves for reports and items. |
| replicas | 96 | 72 | A replica keeps only 16 bits of its index in its node's list, in what was padding. |
| tile and its head, in leaves that are 60% full | 54 | 40 | A gap's floor and a range's slot share a field. |
| index by ID | 38 | 13 | A table of hashes and slots, in place of Go's map. |
| route log | 16 | 12 | No padding. |
| keys, and the lists of nodes and buckets | 44 | 44 | |

Replicas could be packed into 16 bytes, but a `Range` shares the map's memory, and every reader would then need a buffer.

## A member's memory

These are single runs of `meridian-lab bench all` under TLS with 500 storage nodes. A figure is the most that any member had resident, in MiB.

| ranges | gateways | with the ballast and the old map | with the smaller slots and leaves | with all changes |
|---|---|---|---|---|
| none, and no storage nodes | 10,000 | | | 233 |
| 500,000 | 4,000 | | | 449 |
| 1 million | 200 | 777 | | |
| 2 million | 50 | 1,259 | | 854 |
| 3 million | 200 | | 1,334 | |
| 4 million | 200 | | | 1,450 |
| 4 million | 10,000 | | | 1,518, 1,520, 1,536 |

So a million ranges cost 300 MiB, and 10,000 gateways about 85. The whole target has no margin below 1.5 GiB, and 10 million ranges were not measured. The price of less garbage is [a collection every 3 to 5 s](collections.md) at the leader.

## The time of a first report

One goroutine absorbs all reports. We timed where it was, with 3 and 4 million ranges and three members on 8 crowded cores.

| µs for each report | with the smaller slots and leaves | with all changes |
|---|---|---|
| working | 8.0 | 7.0 |
| waiting for the map's lock | 4.7 | 2.2 |
| waiting for a processor, or resting | 0.9 | 0.9 |

| change | what it gained |
|---|---|
| The heat map does not sweep a growing map, whose sweep it would drop | 2.5 µs of waiting for the lock |
| The clock is read once for a batch | 0.4 µs, by the profile |
| The index by ID | 0.7 µs by the leader's profile, but nothing in `BenchmarkNewRoutes`: 14.6 s against 14.5 |
| A batch's searches take each step together, and its leaves are prefetched | `BenchmarkNewRoutes` went from 14.5 to 13.3 s. Whole runs of 2 million took 16.7 s with it and 22.1 without, on a machine whose load varied as much. |
| A key is sought among the leaves once, and not three times | nothing that we could measure |

On VMs of 32 cores, whole runs took 47 and 53 s where the host later withheld 2 to 3 cores, and 55 s on a slow VM. No older build ran beside them. On a starved machine, 2 million took 92 s before these changes, and 43 s after.

**We had guessed that a third of the time went to searching each key twice.** The later searches find their memory in the cache, and cost little. The first one's misses are the cost: of the leaf, its heads, its
tiles and their keys. Prefetching mostly moves that time. The rest is flat: no other function has over 6%.

| tried once with 2 million ranges, and not kept | s | against |
|---|---|---|
| Huge pages for the heap. A fault that must compact memory could stall a loop. | 15.9 | 18.3 |
| Turns of at least 4 ms, for which lookups would wait | 15.6 | 16.7 |
| Leaves of 63 tiles | 22.9 | 16.7 |

25 s would leave 6.3 µs for everything, and a follower needs 5 to learn a route. That takes several goroutines, and so a map in parts by key, or sorting a flood and loading it in bulk as a cold start does.

## Reports in the order of their keys

A node's queue was a Go map, so each pack hit the whole of the leader's map at random. The queue now keeps its order, and a node fills it by key. The nodes get receipts in turn, so they should move through the keys together,
and the leader's inserts stay within about 130,000 ranges. In `BenchmarkFlood`, which has that order, a report takes 2.2 µs.

| first reports of 4 million, s | before | after |
|---|---|---|
| three runs side by side on a VM, with 10 cores each | 52.6 | 40.9, 40.3 |
| on the same VM, beside runs that were at other stages | 52.1 | 32.3, 30.5 |
| three side by side on another VM | | 28.9, 28.4, 28.3 |
| on a crowded machine | 43.3 | 42.7 |

The crowded machine showed no gain, and there even the nodes' records missed the caches. In its profile the prefetching of places fell from 2.8 s in 18 to 1.2. What is left is flat, and three tenths of the time go to
waiting for the lock: behind exports to the followers and the file, heartbeats, the planner and the count for `status`. Ten million took 83 s on that machine, so the time grows no faster than the ranges.
