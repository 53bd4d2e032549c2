# unsaved-hold-is-shown: `meridian gc` showed a hold that a restore then lost unnoticed

**Status:** fixed.

**Found by** an independent check of commit c4ece6f1, by a model.

**How it showed.** With the keepers down, `gc hold` exited with 3, but `meridian gc` listed the hold, which means that it is saved. The members were lost. The restore held no deletions, and the snapshot was collected. `meridian rule` showed an unsaved rule in the same way.

**Cause.** Whoever sets a rule, a lifetime or a hold waits for the roll. Readers waited only until every member had the change.

**Fix.** The ledger keeps the digest of the last settled roll's protections. If the log's differs, both lists wait for the roll. To wait always was rejected, since they could then never be read beside dead keepers. A mark in the leader's memory would not outlast a failover.

**Cost.** While over half of the keepers are away, both lists wait 30 s and fail if anything in that digest has changed since. That includes a pause, and a hold that has ended. The commands that read those lists first wait too. `status` never does. The ledger has a new field, which earlier releases drop, and the lists then wait for one roll. The answer to `gc release` over HTTP, and PD's lists, can still show an unsaved change.

**Test.** `TestAHoldThatNoKeeperKnowsOfIsNotShown` on real processes, `TestAHoldIsShownOnlyOnceASettledRollKnowsOfIt` and `TestALedgerKeepsTheSettledProtectionsThroughUnsettledRolls`.
