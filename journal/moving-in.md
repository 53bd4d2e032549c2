# Moving in from another oracle

A new cluster took over nodes whose data was 10 minutes ahead, gave lower timestamps, and said HEALTHY. `init` now takes floors, and a new node is vetted at its first heartbeat.
On real processes, a model's stand-in nodes with 120 imported ranges are refused without a floor, with and without the extensions, and are served with one.

## Where the floor goes

It is the ceiling of the founding log, as a restore's floor is. So failovers, restarts, backups and the roll needed no change to keep it. The question was what the group's *clock* does if the floor is ahead of the wall clocks.

| option | what follows | |
|---|---|---|
| `init` waits for the wall clocks | Nothing else changes, but the cutover lasts as long as the lead. | Used only beyond an hour, where a slip is likelier than a true value. |
| Only the ceiling is ahead | The timestamps' time stands still until the clocks arrive. No lock expires meanwhile, so one dead gateway blocks its keys for 10 minutes. | Rejected on reading, and not built. |
| The clock starts ahead too | Locks and leases expire as usual. `Clock.Steer` already slows a clock that is ahead. | Chosen. |

The chosen option has a trap. Without a roll, which is how other storage nodes run, a group whose disks were all put back takes its floor from the wall clocks. With a lead of 10 minutes and disks a minute old,
it repeated timestamps in the simulator (the mutant "forgetting the lead of the old oracle"). So the log keeps the lead, a regrouping and a recovery add it to the clocks, and the leader lowers it as they catch up.

On real processes with three reference nodes, a lead of 600 s stayed between 600.6 and 603.0 s through a failover, a power cut and a `recover`, and writes went through after each.

A floor in the past has a trap too: a clock that starts over a year behind never catches up, since such a step is not believed. The founding log's clock is therefore the later of the floor and what most wall clocks say.

## Who is refused

| option | why not |
|---|---|
| Raise the cluster's time to the node's | One stolen certificate would move it for good. |
| Stop timestamps while such a node exists | One stolen certificate would stop the cluster. |
| Judge at `PutStore` | PD's registration says nothing of data. |
| Call a node foreign if its ID was never allocated here | Each failover lifts the allocator above every small ID. |
| Exempt nodes that make up their IDs, as laid-out ones do | An imported node would set that field too. Ours report the timestamp 1 instead, which says that they have no data. |
| Judge every heartbeat | A node that began empty has ranges later. And a thief could plant a timestamp on honest replicas, and so have them refused. |
| Let a second `init` add the floor | The cluster has already given lower timestamps, which a running transaction may hold. |

The verdict is logged, and the roll has it, so a later leader neither judges again nor forgets a refusal. That costs one more commit for each node, once.

At first only the first heartbeat was judged, and a recovery let in any node that told no timestamp. [Vouching](bugs/silent-node-moves-in.md) closed both.
A node was also let in [once the clock had passed its data](bugs/clock-lets-later-node-in.md), which shows nothing about older transactions.
A node of an earlier Meridian cluster [says so itself](bugs/init-takes-over-meridian-nodes.md).

**What the rule takes on trust.** A node that tells no timestamp is believed once one of the cluster's own ranges is on it, so until then it must not hide its ranges.
A first range that looks unused has a route at once, as under PD, even if its node is refused afterwards.

**Tests.** `origin_test.go` in `internal/placement` and in `groupsim`, with their mutants, `TestAFloorIsReadAsPeopleTypeIt`, and `TestANewClusterBeginsAboveAnotherOracle`.

## What no vetting can know

Three cases were left in 0.3.0, and the table has the reasons of that time. The second [has since been closed](bugs/unsplit-range-moves-in-unvetted.md), and the first narrowed.
A restore that forgets a verdict is [a fourth](bugs/newcomers-backup-turns-nodes-away.md).

| case | what could be done | why it is not |
|---|---|---|
| No floor, and a node that tells no timestamp counts no range until it has been given one, or has one range that was never split | Refuse every node that tells no timestamp, or whose first range has keys | An empty TiKV says the same, and so do made-up nodes. Neither could begin a new database without a flag. |
| A floor below the data, on a node that shares a range with an accepted one | Demand that its data be below the floor | A node that was down during the cutover gets new writes from its peers before its first heartbeat. |
| A transaction that runs through the cutover | Nothing | It has its timestamp from the old oracle, and never calls this one before it reads. |
