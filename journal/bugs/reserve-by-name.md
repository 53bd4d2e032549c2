# reserve-by-name: a second machine under a member's name lets two groups serve

**Status:** fixed. No release had it.

**How it showed.** In the simulator, with one damaged member and nobody named as switched off, an old group served from [the roll's](../roll.md)
reserve beside a recovered one. Clients got timestamps that went back by 10 s. There were four ways:

1. The members were cut off from the keepers, and `recover` ran on a copy of one member's disk.
2. It ran on a machine that the member had left, whose marker still matched.
3. A member recovered with the keepers. It was then started on an empty disk beside the other two, which had stopped at the horizon and now went on.
4. A group of one grew to three while the keepers were away, and a copy of its first disk recovered with no operator.

**Found by** a second reading, by a model. The third way was also shown on real processes, where a timestamp went back by 12 s.

**Cause.** The old group took "I hear c" for "c has not begun a recovery", and the recovery took "c has promised" for "the old group no longer hears c".
Both went by the name, which two machines can have. The Spin model has one process for each name, and the roll's storms copied no member.

**Fix.** The roll has each member's voter ID. The reserve needs all of those IDs to be heard, and ends when a roll with other IDs is published, until
that is settled. A recovery goes without the operator's word only if a survivor is verified under the roll's ID, or the survivors are more than may be copies.

**The price.** A member that reboots or joins while most keepers are away ends the reserve. To the others, that member looks just like the substitute of the third way.
A lone survivor that has rebooted needs `--switched-off`.

**Tests.** `internal/lab/sim/groupsim/reserve_test.go`, and three mutants in `TestEachMissingRuleOfTheRollIsCaught`.
