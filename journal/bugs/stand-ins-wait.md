# stand-ins-wait: stand-ins block every repair, and `status` names no way out

**Status:** fixed.

**How it showed.** In the placement simulator, five nodes held five replicas of each range. Two were started
empty, and a third four minutes later. Three hours on, all 200 ranges had a majority, and all their repairs
were blocked. For that state `status` said that no node has the room and the labels, and that the lost
nodes would be removed by themselves.

**Found by** the review of 0.1.0, as a [lead](../leads.md#leads-that-may-hang).

**Cause.** A stand-in may have only a minority of a range until the node that it displaced is removed. That
happens by itself once all that node's replicas are replaced, which here takes a third stand-in.

**Fix.** The wait stays, since only the operator knows whether the old disks will return, and their return
would lose all the stand-ins at once. The warnings `nodes-lost` and `ranges-blocked` now name the way out,
which is `meridian node remove`.

**Cost.** None.

**Tests.** `TestStatusNamesTheWayOutWhenStandInsBlockRepairs` in `internal/api/health`. The last case of the
transcript `stand-ins` shows the wait.

**Second reader.** The state was staged on real processes under load, with five nodes, three emptied disks and ten
blocked ranges. `status` gave the new advice. Following it repaired every range within seconds, and lost no write.
