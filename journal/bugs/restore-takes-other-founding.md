# restore-takes-other-founding: a rehearsal's backup passed for the real cluster's

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A cutover was rehearsed with `init --cluster-id`, and the real cluster was later founded with the same ID. When its members were lost, `restore` was given the
rehearsal's backup. It heard every storage node, accepted the file, and said that no data was affected. The new group then refused every node.

**Cause.** A cluster's ID was taken for its identity. Only a registration named the founding.

**Fix.** Nodes and keepers tell a recovery their founding. One of another founding is set aside as its answer arrives, so that none of the plan's twenty comparisons of clusters can
forget it. If only such nodes answer, the plan is refused, as for another cluster. `recover` also refuses to choose among the logs of two foundings. A node that tells none, as in 0.3.0, is
taken for ours. The search for the same mistake found [one among the members](member-of-other-founding-takes-over.md), and [two at the keepers](second-founding-stalls-roll.md).

| option | why not |
|---|---|
| Put the founding into the signed roll | A roll reaches a recovery only through a node, which says it already. Nodes without a roll must say it anyway. |
| Make the founding part of the cluster's ID | The ID must be the old coordinator's, bit for bit. |

**Cost.** None was found. With no node in reach, a restore still cannot tell whose backup it has, just as for two clusters with different IDs.

**Tests.** `TestRestoreRefusesTheBackupOfAnotherFounding` founds three times and runs the commands. `TestARestoreHearsOnlyTheNodesOfItsOwnFounding` and
`TestARecoveryChoosesNoLogAmongTwoFoundings` have a mutant each.
