# moving-in-cuts-ranges-down: a database that moved in lost two of its five replicas

**Status:** fixed.

**Found by** a model, [which followed the manual](../runs/breaking-saved-state.md#moving-in). No release has it.

**How it showed.** The manual said to set the rules right after `init`. That is refused, since no node has registered yet. Once five stand-in nodes had reported their 120 ranges of five
replicas, the planner ordered 96 different removals within 25 s, by the default rule.

**Cause.** A new cluster takes its default rule and lifetime for the operator's wish, also for a database that had others.

**Fix.** A founding with a floor or a cluster ID begins with [deletions held](recovery-deletes-by-older-rules.md), as a restore does that may have lost a rule.

| option | why not |
|---|---|
| Tell the operator to run `meridian pause` first | That worked, but whoever forgets it loses replicas, and a pause stops repairs too. |
| Accept any rule while there is no node | A mistyped label would pass, and the holds can be set only after the ranges have reported. |

**Cost.** One more command, which `init` and `status` name.

**Tests.** `TestANewClusterBeginsAboveAnotherOracle`, which failed before the fix, and `TestOnlyAClusterThatTakesOverADatabaseBeginsWithDeletionsHeld`, with a mutant.
