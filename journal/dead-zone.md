# A silent zone is waited for

After `rack_wait`, the planner used to replace every replica of a dead zone, which is a third of all data. It now waits for the zone, by default
for ever, and repairs only ranges whose majority depends on a slow or flapping node. In the simulator, five hours without a zone and two changes of
leader copy nothing.

## The problem

With 4 million ranges of 94 MB, a zone holds 375 TB. At the cluster's budget of 4 GB/s, that is 26 hours of copying out and 26 hours back, and
the other disks must be a third empty. Afterwards each range has two replicas in one zone, so half of them still stop with either remaining zone.
The gain is real but smaller: a range then outlasts the loss of one more node.

## Options

All were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| A longer wait, such as a day | It starts the same copy at an hour that nobody has chosen. It remains as the setting `zone_wait`. |
| Repair every range that has no spare voter | With three replicas in three zones that is every range, and so it is in 2+2+1 without a near zone. |
| Make `--spread zone` the default | It forbids 2+2+1, and the repair of a range that really is at risk. |
| Wait, and repair what is at risk | Chosen. **Its price:** while a zone is away, a node that dies stops its ranges, and one that loses its disk leaves them a single current replica. |

## Details that mattered

- **Over two thirds, and not most.** A rack counts as silent above one half. But a zone's wait has no end, so one large rack, or two dead nodes of
  three, must not start it.
- **The return.** When enough nodes were back to end the silence, the others had been away for hours, and were repaired at once. Their wait now
  starts again. The handoff carries that time, since the members' leader may well move to the zone that has just returned.
- **Every zone looks silent to a new leader** until its nodes have connected. That must not restart any wait, or frequent failovers stop all repair.
- **Slowness must last** for half of `repair_wait`. The old rule, a tenth of the wait from the replica's death, would start copies from each
  survivor that was slow for a second.
- **An endless wait must not stop the rest.** Drains, full disks, heat and leader balance all skipped a range with a replica away. They now take one that
  only waits for a zone, and a move drops the replica that it was meant to, and not the silent one.
- **A zone's maintenance** was checked under the lock that lookups need, through all its replicas. It is now checked one node at a time.

## The return's copies

I first took the return to be throttled already, since moves back are the planner's. But if nothing was repaired, the return is all copies to lagging voters, which
leaders send unasked. Only each node's own limit bound them: 167 recipients at 100 MB/s are 17 GB/s, against a budget of 4.

| option | verdict |
|---|---|
| A grant for each such copy | On paper. It is exact, but a voter could not catch up while the coordinator was away. |
| A limit at the recipient | On paper. The sender sizes its frames by its own rate, so the link would time out. |
| One rate for each sender, in the heartbeat's answer | Built. It is a share of the racks' and the cluster's budgets, times the throttle. It follows the heartbeats, so it can overshoot for a second, and it holds for receiving racks only on average. |

A voter that catches up from the log is still not paced.
