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
