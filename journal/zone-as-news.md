# A lost zone is news about its nodes

**Summary.** At 4 million ranges, a lost zone's new leaders were routed after 46 s, and after its return 53 s. A lookup now names the voter whose heartbeat lists the range,
and a node lists the peers that it does not hear, in place of a report for each range. Pins no longer wait for the map's lock. All checks here are a model's.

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
