# restore-lowers-high-ids: IDs that were ahead of their floor went back after a restore

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A cluster had moved in with `--ids-above` 10^15. One backup was restored twice by the roll, and once without it. The last IDs began 40 million below those before.

**Cause.** IDs above the floor for the time grew from the highest known one, by the backup's age. That ID was the roll's, so each restore added the age again. The simulator showed a second way:
an early backup gave a higher floor than a later one, without any roll.

**Fix.** The floor is that for the time, plus a lead that all backups share. It comes from the founding's record, so backups of 0.3.0 have it too. If IDs leap later, as past those that storage nodes report,
the leader logs that lead. Only IDs that have leapt since the backup still count by themselves, and the roll's from the roll's own time.

**Cost.** Such a cluster's IDs stay ahead of the usual floor for good. They have room for 500,000 years.

**Tests.** `TestARestoreByTheRollAddsNoAgeToHighIDs` and `TestRestoresOfAnyBackupsInAnyOrderRaiseHighIDs` in `groupsim`, with a mutant.
