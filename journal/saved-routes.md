# Saved routes: answer from the file, copy it whole, and catch up by records

**Summary.** At 4 million ranges a cold start gave no route for 10 s, an empty member needed 31 s, and a gateway that restarted fetched 120 MB.
A member's file now begins with a table in the order of the keys, from which a leader answers while it builds its map. An empty member copies that file.
A gateway saves the feed's blocks, and is sent only the records that have changed since. All labels and checks here are a model's.

## Results

Each run was `meridian-lab bench all --gateways 200 --rate 50000 --route-rate 1000 --ranges 4000000 --stores 500 --callers 50 --server-cores 6 --hold 4s`, with the events
`wiped-then-failover,member-wiped,cold-start,feed-restart`, on 10 cores of a machine with 32. Three ran side by side, and no answer was wrong. The figures of 34cd99f6 are those
of an earlier study, on another machine. *First* has [the excused laggard](bugs/wiped-follower-stops-routes.md), the table, the copied file and the log of changes.
*Final* also continues the file at a start, and has the smaller range map, so its gain is not that of one change. It ran beside the run of 10 million.

| seconds, at 4 million ranges | 34cd99f6 | first, three runs | final, three runs | target |
|---|---|---|---|---|
| A wiped follower, and then a failover: the load's longest lookup | 36 | 0.22, 0.25, 0.26 | 0.18, 0.19, 0.28 | 0.5 |
| The same, until one more caller has a route, with the leader's exit | 36 | 0.47, 0.53, 1.02 | 0.42, 0.64, 1.39 | 0.5 |
| An empty member has all routes in its memory and on its disk | 31 | 9.3, 9.5, 9.6 | 6.1, 7.7, 8.5 | 6 |
| A cold start: routes, after the members have settled on a leader | 10 | 0.01, 0.02, 0.02 | 0.02, 0.02, 0.02 | 1 |
| The same: by how much the longest lookup exceeds the longest wait for a timestamp | | 0.29, 0.32, 0.33 | 0.50, 0.98, 1.13 | |
| A gateway starts without a file, and is sent 120 MB | 1.5 to 11 | 2.1, 2.4, 2.7 | 2.0, 2.2, 2.7 | |
| With a current file, and is sent 73 bytes | | 0.19, 0.19, 0.19 | 0.17, 0.35, 1.52 | |
| After 24,100 moves, and is sent 1.08 MB | | 0.63, 0.65, 0.70 | 0.52, 0.65, 0.69 | 0.5 |

| seconds, one final run of each | 0.4 million | 10 million |
|---|---|---|
| A wiped follower, and then a failover: the load's longest lookup | 0.16 | 0.45 |
| An empty member has all routes | 1.3 | 14.1 |
| A cold start: routes, after the members have settled on a leader | 0.01 | **23** |

**At 10 million the leader gave no preview.** That cold start came about 8 s after the last of the first reports. The guess is that no member had finished rewriting its file, which takes 2 s of calm
and about 6 s of writing, so that each had far over 32 MB of changes. It was not repeated, so the target of 1 s is not shown at that size.

The second row includes the wait for the killed process to exit, and is of one caller: by gRPC in the first runs, and a new gateway in the final ones. Its slow runs, and the start of 1.52 s with a current file, are not explained.

By themselves, in one process with 4 million routes on 4 shared cores: reading the file takes 0.4 s, building the map 3.9 s more, of which 3.4 s are on one core, and writing a file 2.4 s.
Continuing the file saves that last part at every start. The build is what an empty member still waits for. A gateway spends about as long on rebuilding and hashing 12,000 pages, on one core, as on loading its file.

### Later runs

These had the same command. The VM ran three side by side, on a noisy host. The others had 12 cores of a crowded machine.

| change | figure, s | before | after |
|---|---|---|---|
| A built map's three indexes are filled side by side | An empty member has all routes, on the VM | 7.3 | 6.2, 6.8, 8.2 |
| A gateway rebuilds its changed pages on four cores | Its start after 24,100 moves, both ways in turn in one cluster | 0.54, 0.55, 0.79 | 0.41, 0.46, 0.47 |

By the profile, the first change leaves 1.3 s of the 3.0 that were on one core. Its gain in whole runs is within their noise, and **the target of 6 s is still missed.** The copy and the load still follow each other.

On the VM, three starts after the moves took 1.2, 1.3 and 3.8 s. A traced slow start had waited 1.2 s for the answer to its first poll. A server that nobody polls keeps no edition, and must first copy all 120 MB,
and the event kept only one follower polled. We took that for the cause, and the event now keeps ten gateways, as any fleet would. But three more starts on a VM took 0.44, 1.73 and 1.81 s.
**So the slow starts are not explained, and the target of 0.5 s is missed.** Those with a current file then took 0.15, 0.18 and 0.36 s.

The new gateway's wait after a failover is the benchmark's: it asks only once the killed process is gone. That took 0.38, 0.44 and 0.48 s, and the route came 0.16, 0.02 and 0.03 s later. The load's longest lookups took 0.22, 0.40 and 0.26 s.

| a cold start with 10 million ranges | routes, after the members have settled on a leader, s |
|---|---|
| 15 s of load after the first reports | 0.13 |
| 1 s of load after them | 17 |

So the guess above fits: there is no preview from a flood until the file has been rewritten, at any size. A preview of unsorted changes would have to read 750 MB first. Sorted runs in the file's tail would mend that,
at twice the writing and a search in each run. They were not built.

## A member's file

### Options

| design | outcome |
|---|---|
| The feed's blocks as the member's file, so that members and gateways have the same bytes | Planned, and not built. See below. |
| The same pages as before, in the order of the keys, with an index | Built. |
| Mapping the file into memory | Not built. A lookup reads one page of 16 KiB, and the simulated disks have no `mmap`. |

The plan was one table for all. But a member needs each range's Raft term, size, health and learners, the tombstones, and bounds of over 1 KiB. Without the
sizes and health, no digest agrees after a cold start, and every range reports again, which takes a minute. In the feed's pages those would change every gateway's hashes
all the time. So the file would have been the feed's blocks, a second table beside them, and the old pages for the changes, with the old writer kept until finalizing.
That is three formats in place of one. Sorted pages need no new format: release 0.2.0 loads them as any others, so nothing waits for a format level.

So there are two tables. Members have the same bytes in their files and on the wire between them, and gateways on the wire and in their state directories.
The price is that the merge sort of the loader stays, for the changes and for older files, and that the feed is cut anew after a cold start.

### The preview

[The code](../internal/placement/routesync/preview.go) says why it is safe. Three things were not in the first sketch.

- *The file can be ahead of the watermark,* so its routes need a new one. No follower can pull while the leader loads, so that watermark waits for nobody.
  If the leader is lost before it has loaded, ranges must report before they get routes. Before, nothing had been given out by then.
- *For that reason a leader first looks for a member that has loaded,* and hands over to it as before. It previews only if there is none.
- *The table can turn out to be damaged* after routes from its sound pages were given out. The map then learns all that the preview had.

The random storm missed two mutants, because it seldom has a file whose first pages cover the watermark while its last go beyond it. A scripted test has that case.

Only lookups by key and scans are previewed. Lookups by ID, pins, the feed and the planner still wait for the map. A leader whose file is behind the watermark hands over to a member whose file is not.
Lookups wait too if every such file has over 32 MB of changes after its table, as after a power cut amid a flood. To keep those few, the file is rewritten once the map is calm, after one change for each 64 ranges plus 65,536.
Since rewrites are now more frequent, changes go on being appended to the old file meanwhile. They used to be acknowledged from memory.

## A gateway's file

| design | bytes after 24,000 moves | outcome |
|---|---|---|
| Fetch the pages that differ | 108 MB | From the study. |
| Keep an old edition for each minute, and share one patch from it | 0.8 MB | From the study's prototype, which no server ran. Each checkpoint holds up to 120 MB of old pages, and all servers and gateways must agree on them. |
| Keep the steps for longer | 2 to 6 MB, calculated | A real repair is thousands of editions with three changes a move, and each step repeats hashes of a section and the root. |
| A compacted log of changed records, by date | 1.1 MB | Built. It takes at most 128,000 records, serves a file of any date, and needs no agreement. With random keys of 24 bytes, a test of the package gave 1.2 MB. |

A wrong guess: the gateway's own work would be all. In the first run it took 4.0 s, on a noisy host, and the likely cause is that the followers were still fetching whole pages
from the leader. They now catch up by the same log when the steps are too large, and the next run took 0.5 s. Both had a million ranges.

A server's log is in memory, and covers only what changed after it had made or copied its first edition. After a restart of all servers, or a lost zone, a gateway fetches the pages that differ.

## A page for each miss was not built

The plan was that a gateway without a file fetches the page of each miss from a relay or follower. Since then, lookups have become datagrams that cost
[a sixth as much](lookups-in-ticks.md), and gateways keep no connections. A page needs a connection, a poll, and 8 KB for one route, and a gateway of the target's fleet makes only a few lookups a second
among 16,000 pages. So it would seldom hit a page twice. A gateway loads everything only with `WithRouteFeed`, and otherwise looks each route up.

In one run of `bench all --ranges 400000 --events fleet-start,steady`, on 32 cores, 10,000 gateways without saved routes were all served after 10.7 s. The p99 of lookups was 25 ms before,
319 ms during the start, and 29 ms in the 4 s after it. The generator's lookups do not use the cache, so every one is a miss. A fleet that all asks for the whole feed, with no files, is as slow as ever.

Later, at the whole target on a VM, the fleet started twice in one run, and was all served after 5.4 s each time. The p99 of lookups was 54 ms before, on a noisy host, 1.4 and 1.1 s during the starts,
and 31 and 21 ms in the 4 s that followed each. So lookups alone meet the target of 10 s. The keys follow Zipf's law, with the same popular ranges for all gateways, which matters little while no lookup is cached.
