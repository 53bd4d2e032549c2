# Saved routes: answer from the file, copy it whole, and catch up by records

**Summary.** At 4 million ranges a cold start gave no route for 10 s, an empty member needed 31 s, and a gateway that restarted fetched 120 MB.
A member's file now begins with a table in the order of the keys, from which a leader answers while it builds its map. An empty member copies that file.
A gateway saves the feed's blocks, and is sent only the records that have changed since. All labels and checks here are a model's.

RESULTS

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
