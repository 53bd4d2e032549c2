# one-machine: without labels, most of a range's replicas could share a machine

**Status:** fixed.

**Found by** an independent study of wrong answers, by a model, on the real programs.

**How it showed.** Three machines ran two storage nodes each, without `--labels`. Of 20 ranges, 14 had most of their replicas on one machine, and `status` said HEALTHY.

**Cause.** A node without a label shared that level with no other, although its address showed its machine.

**Fix.** The coordinator gives a node that has no `host` the one in its address (`label.OfNode`). Replicas, notaries and now also the roll's keepers are spread by it. `status` is DEGRADED while the planner
can part such replicas. If it cannot, the summary says that not every machine can be lost, and a note counts the ranges.

| option | why not |
|---|---|
| `meridian-store` labels itself (the prototype, 5 lines) | It does nothing for TiKV or any other node, nor for ours until each has restarted. The label would also be stored, and outlive a rollback. |
| The machine's own name, or its boot ID | Pods have their own names, and only our nodes could send either. |
| Resolve host names | The planner is a core, and a name server's answer could then move data. Two names for one machine still need the label. |
| A hard constraint | A cluster of two machines could not have three replicas, nor repair after it lost one of three. |
| DEGRADED for as long as replicas share | A cluster of one or two machines would never be HEALTHY again after the upgrade, and scripts wait for that. A zone that cannot be lost is told of in the same way. |
| Count loopback as one machine | Every trial and test would be told what its author knows. |

**Cost.** Such clusters move replicas once, when the first upgraded member leads. `node list` shows the label. Nodes at one address whose racks differ, or of which only some give a `host`, still count as apart.

**Tests.** `TestAReplicaLeavesTheMachineThatItSharesWithAnother` and its mutant, `TestANodeThatGivesNoHostGetsTheOneInItsAddress`, `TestNoneOfThreeMachinesHasHalfOfTheKeepers`, and
`TestStatusTellsOfReplicasThatShareAMachine`.
