# A lost zone is news about its nodes

**Summary.** At 4 million ranges, a lost zone's new leaders were routed after 46 s, and after its return 53 s. Now it is 3 to 4 s, and 4 to 7. A lookup now names the voter whose heartbeat lists the range,
and a node lists the peers that it does not hear, in place of a report for each range. Pins no longer wait for the map's lock. All checks here are a model's.

## Results

Each run was `meridian-lab bench all --gateways 200 --rate 50000 --route-rate 1000 --ranges 4000000 --stores 500 --callers 50 --server-cores 6 --events zone-return`, and no answer was wrong.
The VM had 32 cores, and ran three of these side by side on 10 each. The others had 12 cores of a crowded machine. *Routed* is what a gateway's lookup says, for one range of each successor.
*Corroborated* is when the range map has it, which the planner and the route feed wait for. Before, the two were the same.

| seconds | the loss: routed | corroborated | the return: routed | corroborated | median pin, ms | slowest pin, ms |
|---|---|---|---|---|---|---|
| before, on the VM | 50.6 | 50.6 | 66.3 | 66.3 | | |
| after, on the VM | 3.3 | 42.6 | 5.3 | 49.4 | 4.6 | 594 |
| after, on another VM | 3.0 | 43.6 | 4.6 | 62.8 | 3.8 | 250 |
| the same | 3.0 | 41.9 | 4.6 | 64.4 | 3.8 | 194 |
| the same | 3.1 | 43.2 | 4.4 | 63.1 | 3.7 | 312 |
| before, while the machine was idle | 46.1 | 46.1 | 52.5 | 52.5 | | |
| after, crowded | 3.1 | 57.9 | 7.3 | 66.8 | 7.0 | 195 |
| the same | 3.4 | 45.1 | 3.7 | 73.5 | 4.4 | 134 |
| the same | 3.9 | 51.9 | 5.5 | 88.0 | 5.3 | 105 |

**All of the gain in routing is the hints'.** Health by node can have gained only in the columns of corroboration: at most 16 and 25% on the first VM, where the leader also read its clock less often.
We had expected far more, since it removes two reports in three. But nodes already sent changed routes first, so the rest only filled the minute after. Corroboration costs about 17 µs for each range
under the map's lock, half for the claim and half for the answer, and that is now the limit. Commands for those ranges wait that long, and so does the feed.

## Hints

| design | outcome |
|---|---|
| Take a voter's report of its own lead into the route unasked | An earlier prototype: 40 s became 18, together with health by node. Its false term would keep honest reports out for good. |
| The same, with the corroborated term kept beside the hinted one | On paper. It needs a field in every slot, file and page, a format level, and a sweep that corroborates later. Each hint would still cost a report, a change and a follower's work. |
| Read the lists of served ranges that heartbeats already carry | Built: [package leadhint](../internal/placement/leadhint/leadhint.go). There is no new message and no state for a range, and nodes of 0.2.0 give hints too. |

The plan was the second design. We had overlooked that `status` already makes each node say, twice a second, which ranges it leads. A hint is in no route, so the report and its
corroboration go on as before, and no command rests on a hint. The route feed carries none: it [passes on moved leaders slowly](route-feed.md) in any case.

## Health by node

| design | outcome |
|---|---|
| Use the list of unheard peers in the heartbeat | A digest can make a range fresh before the term's first heartbeat, and the planner would then count a dead replica as healthy. It also has no times, so each failover would restart the wait beside a cut link. |
| Write the list into the stored ranges | They would differ from the followers' copies, or be replicated one by one as before. |
| Send it on the report stream, and lay it over each range that is read | Built: [unheard.go](../internal/placement/rangemap/unheard.go). No reader of health had to change, but for the one line that adds a report's age. Reading such a range allocates. |

The list waits for format level 3, since an older leader would ignore it and take dead replicas for live. A replica that is down on a live node is still reported by its range, and so is one that lags.
The placement simulator plays its random scenarios both ways, and a repair begins within 3 s of the same time.

## Pins

`PinRoutes` took the map's lock twice, behind the planner, the dashboard and every waiting report. It now takes only the lock of lookups. That is enough, because whoever else uses the table of leases is about to change a route, and so holds that lock for writing.

We guessed that the slowest pins waited for a watermark, since their ranges had just changed leaders. A pin names only an epoch, so it now waits only if some range's epoch has changed since the last watermark.
The runs on the second VM have that change, and their slowest of about 1,700 pins still took 0.2 to 0.3 s. The slowest lookups took up to 0.17 s. The cause is not known, and may be in the generator, whose process also runs the 500 nodes.
The earlier 200 to 500 ms were measured with real storage nodes, and this benchmark took no pins then.
