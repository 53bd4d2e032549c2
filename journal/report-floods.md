# Floods of reports: what 504 real nodes showed

The first run on real machines had 504 storage nodes and 4 million ranges in three zones, under TLS, and members with 8 cores. It gave no wrong answer, but lookups,
routes and `status` each stopped for minutes. Nodes now keep their backlog until the leader has room, and the count of ranges runs in the background.

## No leader was up to date

From term 36 on, every new leader lacked "routes that earlier leaders gave out", with all members alive. The first guess was a follower that had fallen behind.
The log's terms showed otherwise: 36 was the 17th term with a leader since term 18, and lookups had last been under way at about that time. A copy kept the positions of 16 leaders,
and a term without lookups commits no watermark. So every member had dropped the position that the log named. A script in `routesim` fails in just that term.

| option | outcome |
|---|---|
| Keep more positions | Not built. It only moves the limit. |
| Commit a watermark as each term begins | Not built. Terms can end before it commits, and did end within 400 ms. |
| Pass on which positions the latest leader inherited, and keep those | Built. |

Three more paths led from a slow leader to a report of every range, and so to a slower one:

- A leader that was still pulling routes after 250 ms demanded quorum checks. It now waits for as long as a member supplies routes, up to a minute.
- A digest that had no answer in 5 s was replaced by all reports. That time now runs from the digest's receipt.
- A second stream to the same leader carried all reports. It now carries a digest, and the reports that had no receipt.

A leader that really lacks routes asks for the ranges whose lookups it refuses.

## Reports that could not be overtaken

With a zone frozen, a dump of the leader showed 485 of 504 streams blocked on their queues of reports, and so not reading answers. Claims expired after 10 s, were
rejected, and joined the queues again. A real node sends a pack as soon as anything is due, so the 96 messages that are read ahead can be nearly empty, and a single
report was not read ahead at all. Made-up nodes sent only full packs, which hid this.

| option | outcome |
|---|---|
| Read further ahead | Not built. New leaders would still wait behind 2.7 million reports of health, and so would the end of each copy. |
| Believe a change of leader without a second replica | Not built. A stolen certificate could then keep a range's honest reports out with a high term. |
| Send bulk reports at a fixed rate | Not built. No rate suits both 3 nodes and 1,000. |
| Receipts, with three urgencies on the node | Built, in `store/reportqueue`. Made-up nodes use the same queue. |

These were found by reading, and mended with it:

- A route is given out only once a follower has pulled up to the leader's last change. A leader that absorbs faster than they pull now rests.
- No member acknowledged routes while it rewrote its file, which all do at about the same time.
- In a flood, a claim whose first answer came from a follower that was a moment behind waited 10 s for its next try.
- Questions left every 25 ms, which is 40,000 messages a second with their answers. It is now 100 ms.

## Repairs of healthy replicas

A replica that was reported down counts as down until the next report. When the zone returned, those reports were late, and over 500,000 ranges stayed degraded while
their waits of 10 s ran out. The copies' own reports were late too, which would explain why 4 GB/s stayed reserved. A repair is now put off, for at most 5 minutes, if the
range's leader says that it hears the node, and either the report is older than the node's return or reports are lagging. Ranges with a learner report first.

In another phase 27,000 ranges were degraded with no fault. That is about one node's share, and with `repair_wait=10s` a node is silent after 5 s. Its heartbeats were
probably held up by the gateways' overload, but no log shows it. No move began in that phase.

## Status

The count of ranges took the map lock 15,000 times, and held it for a quarter of the time. It began again whenever its caller gave up, after 3 or 10 s.

| option | outcome |
|---|---|
| Keep totals as reports arrive | Not built. A range's state also depends on its nodes' heartbeats. |
| Count each set of three nodes once | Not built. An aged cluster has nearly as many sets as ranges. |
| Count in the background, from batches that are copied out of the lock | Built. A caller waits 0.5 s, and then gets the last count, less the replicas of nodes that are worse off. |

## The second run

It had all of the above, and 10,000 gateways that looked up routes. `status` answered, but reports fell to 300 a second, and the map was never whole.

| what showed | cause | change |
|---|---|---|
| 500 lookups were queued for the map lock. | Each waited for a watermark, and took the lock again at every change of route. Reports got one turn of 128 in each round of those. | They wait under a lock of their own. A turn of reports lasts as long as it waited, up to 10 ms. Heartbeats and pulls no longer wait for lookups to finish. |
| First reports ran at 43,000 a second, and at 185,000 in the first run. | Probably the new rest for followers, who pulled one page in each round trip. | A pull brings up to 16 pages. The rest beside busy timestamps went from 8 to 3 ms, at a cost to their tail that was not measured. |
| `status` vouched for no range. | Eight flapping nodes changed every peer's list of unheard nodes. | A failed link puts only one end's ranges in doubt. |
| After a failover, most ranges had to report. | Probably those nodes too. A bucket has 31 ranges, so if 5% of ranges differ, 80% of buckets do. | None. |

## What each change gains by itself

These are single runs of the Go benchmarks in `rangemap` and `planner`, with 4 million ranges, on a crowded machine.

| change | figure | before | after |
|---|---|---|---|
| Prefetching | Learning a new leader, µs | 4.7 | 2.9 |
| Prefetching | Exporting a route, µs | 1.2 | 0.6 |
| Packed tasks | Tasks beside a dead zone, MiB | 1,501 | 589 |
| Packed tasks | The planner's time for that benchmark, s | 49 | 62 |
| Rounds that are cut short | The longest round, ms, in two runs | 169 | 53 and 122 |

Packing costs the planner time, but the collector took 6 s before it. Rounds are not yet within 20 ms: balancing is not cut short, and the machine's own stalls are in these figures.
With nodes that obey at once, the planner sees 18,000 copies of a dead rack through in a second of its own work. That leaves out reports and corroboration, and no change aimed at it.
Huge pages for the map were not tried, since a fault that must first compact memory could stall timestamps.

## Whole runs

`meridian-lab bench all` with 2 million ranges on 252 made-up nodes, and all members on three shared cores, had no election through a dead zone in either of two runs.
They cannot be compared, since the machine was far more crowded in the second: registering the nodes took 30 s, and not 5.

| figure, s | after the first run's changes | after the second's |
|---|---|---|
| First reports | 38 | 52 |
| Routes to the new leaders | 32 | 69 |
| Routes after the zone's return | 47 | not within 80 |
| The slowest `status` | 1.3 | 7.5 |

Nine real nodes with 36,000 replicas each, on three shared cores, took about 25 s to elect leaders for a frozen zone's idle ranges, before and after the first run's changes.
After the thaw, `status` called up to 95,000 of the 108,000 ranges unknown, and still 75,000 when the run ended 35 s later. A returning node has all its replicas woken, 512 at a time, which is the likely cause.
The thaw was not run on the older build.

The last build was also run once at each full size, side by side on 32 cores, with 500 gateways, 5,000 lookups a second and the members on 10 cores.
The machine waited 653 processor seconds for its host in 217 s, so the times are upper bounds. No older build was run beside it, and no answer was wrong.

| figure | 4 million on 500 nodes | 2 million on 1,000 nodes |
|---|---|---|
| First reports, s | 88 | 39 |
| All fresh after a failover, s | 0.57 | 1.03 |
| Routes after a cold start, s | 39 | 22 |
| The slowest `status` beside a dead zone, s | 0.9 | 0.7 |
| The slowest lookup beside it, s | 0.8 | 0.8 |
| Elections in the first reports, or beside the dead zone | 0 | 0 |

First reports and cold starts took longer than in [the earlier runs](millions-of-ranges.md#figures), which had no lookups. These runs cannot tell whether the host or the
changes are to blame. Both met their time limit before all new leaders had routes, and so did a third, before 10 million ranges had reported.
