# keeper-drain-stops-timestamps: a drain removed a keeper that the roll needed

**Status:** fixed. An independent check of 917675b2, by a model, found it.

**How it showed.** One of three keepers was dead, and another was drained. It was removed within a second. No roll could be settled, and the next restart of a member stopped timestamps.

**Cause.** A drain looked only at replicas and notaries. Only maintenance asked about the roll.

**Fix.** One type, `rollCover`, says whether the roll can do without some nodes of either kind, by the quorums that `status` judges too. Maintenance and a drain are refused if it cannot,
and fewer than two nodes could take over. A drain asks again before it removes the node, since a keeper may die meanwhile, or may have died too lately to be missed. It then counts only
keepers that were heard within 2 s, and have answered this leader. Until then the drain can be cancelled, and the command says what it waits for.

**Wrong guess.** It seemed that a silent node could always be removed, since it stores nothing. But a draining keeper that only restarts would then be lost for good beside the dead one.

**Cost.** With two of three keepers dead, neither can be drained alone. `node remove` takes them, as before. After a failover, a drain ends a moment later.

**Tests.** `TestAKeeperIsDrainedOnlyIfTheRollCanSpareIt`, with two mutants, and `TestADrainNeitherBeginsNorEndsIfTheRollWouldStop`.
