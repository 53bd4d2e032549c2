# Keepers that hold no data

Only `meridian-store` kept [the roll](roll.md), so a cluster with other storage nodes, or none, recovered by its clocks. `meridian keeper` runs the same keeper in a
process of its own, and the range map hides it from whatever places or counts data. With three, `recover` and `restore` give rising timestamps with every clock an hour slow,
and two members recover by themselves after a power cut.

## How we knew

A trial with a toy storage node got a roll only by running three empty reference nodes beside it, and by claiming abilities that it lacked. Those nodes were then given replicas and notary seats.

## Options

Only the chosen ones were built. The others were weighed on the code as it stood.

| question | chosen | rejected, and why |
|---|---|---|
| What a keeper is to the coordinator | A node with a record and heartbeats, and one more ability bit | A list of its own. Drains, removals, `--switched-off`, witnesses and the roll's choice of seats all go by nodes' IDs, and would be written twice. |
| How it is kept from replicas | `Map.Nodes` leaves keepers out, and four callers ask for `NodesAndKeepers` | A capacity of 0, or a test in each of the planner's loops. It would still count in means, racks and the rule that most nodes are silent, and any new loop could forget the test. |
| Its disk | One checksummed file, replaced whole. `rollkeeper` got an interface of three methods. | Pebble, unchanged. `meridian` would link a storage engine, and need the reference node's guards against its faults, for two keys. |
| When a roll begins | At three keepers that are heard | At the first, as with storage nodes. One process would then hold up all timestamps while the operator was still setting up the second. |
| PD's lists of stores | Leave keepers out | List them. Clients and tools send requests to whatever is listed. The price is that a storage node cannot refer a restore to a keeper, so a backup must be newer than the keepers, or be given `--stores`. |
| An empty directory at an old address | A new ID, which displaces the silent keeper once it answers the leader's probe | Waiting for `node remove`, as a node of the kit must. A keeper owns its port, so it can answer. |
| Incarnations and notaries | None. A copy is refused while the original is heard. | The reference node's. Its keeper answers before the node has joined, so the roll never rested on them. The keeper's own marker is all that either has. |
| Its certificate | The role `store` | A role of its own, which would be narrower. Every check of a keeper's role in recoveries would have to learn it. |
| Release 0.2.0 | A keeper needs format level 3 | Letting it join at once. That release would take it for TiKV, stop collecting garbage, and try to give it replicas. |

## What we nearly missed

**A keeper is a witness too.** A recovery that cannot hear a keeper makes every range wait for it, since it may have the only record of a rebuild. A storage node that took part in one stays silent
if the new generation has forgotten it. A keeper takes part in nothing, so the first sketch would have sent a heartbeat, ended the wait, and let the nodes that were given up serve old data. It now makes the same
check, by the highest ballot in any roll that it has held. That is stored apart, because the new generation's roll replaces the one that had it.

That check was not enough, since it cannot fire in a generation that waits for the keeper. A keeper now [testifies as a storage node does](bugs/returning-keeper-undoes-rebuild.md).

**A keeper is on no muster.** A rebuild lists the nodes that it surveyed, and after a restore without a roll the others are shut out. Keepers are exempt.

## What is left

- A recovery needs all of three keepers, as it does of three storage nodes. With one silent, it asks for the time again. A trial by another model pointed that out, and that the remedy for
  three emptied keepers was to empty them. They now get a warning of their own.
- A stolen `store` certificate can pose as three keepers in a cluster that has no roll, and then stop its timestamps until they are removed.
- A keeper has no metrics but its build and its certificate. The leader's [tell of one that is away](bugs/dead-keepers-raise-no-alert.md).
- The dashboard does not draw keepers.
- The group's simulator knows keepers only as such. The process is tested by scenes and by torture, whose faults strike keepers only between recoveries.
