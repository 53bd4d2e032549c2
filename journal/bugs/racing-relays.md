# racing-relays: the relays' probes starve lookups at the leader

**Status:** fixed.

**How it showed.** In [the fourth run on real machines](../runs/whole-target.md#the-fourth-run), lookups waited 6 s at the p99 with no fault, and minutes after a zone's loss.
The leader used under half of its cores. Its work gate started about 8,000 heartbeats a second, where 504 storage nodes send about a tenth as many.

**Cause.** A relay [races a probe](../forwarding.md) through every member while any call has waited 10 ms. On that network a lookup takes longer than that, so all 48 relays raced all the time.
Probes count as heartbeats, and so have eight times the weight of lookups. The leader made 200 MB of garbage a second and collected once a second, which also kept the gate's budget near its least.
Loopback had hidden this, since few calls there take 10 ms.

**A wrong guess** was that only the busiest gateways waited, behind their one frame in flight. That was a fault too, but every machine's lookups were late.

| option | verdict |
|---|---|
| Give probes the weight of lookups. | A backlog would then look like a dead path, and cause more races. |
| Call a call late only after its usual time. | Under a backlog every call exceeds that, which is when races hurt most. |
| One rate of races for all relays: 100 a second while the path answers, and 1,000 while it does not. | Chosen. |

**The cost.** A relay may notice a frozen path 10 ms later for each relay in the cluster, and at most 0.5 s later. That delays routes, and not timestamps.

**Test.** `TestManyRelaysShareTheirRaces`, with a mutant for each rate.
