# lagging-keeper-blocks-expired-recovery: a keeper that lags by seconds blocks a recovery, if the roll's signer has expired

**Status:** fixed.

**Found by** an independent attempt to break the fixes of recovery, by a model.

**How it showed.** One node went down 15 s before a power cut, in which the members' certificates expired. With all nodes and two members back, there were no timestamps after 75 s, in 3 of 3 runs. `restore` refused too. The control recovered in 36 s.

**Cause.** [An expired roll counts](expired-signer-forgets-revocation.md) only if two names show that very roll. The older one has one name, so its keeper counts as silent. This was read.

**Fix.** A keeper whose roll has no fault but its signer's expiry, and is no later than a believed roll of the same generation, counts as a keeper that has stored none. A thief could claim that anyway. The first try did not check the roll's records, which `TestAStorageNodeCannotForgeARoll` caught. An earlier generation's roll is not passed over, since no leader would then read its revocations.

**Cost.** Such a keeper vouches for no time, so the recovery waits out a whole roll after its promise. On real processes timestamps returned after 78 s, in 2 of 2 runs, and after 36 s in the control. A keeper that alone has a *later* expired roll than the log's still blocks a recovery until it is stopped, since that looks just like a forgery.

**Test.** `TestAKeeperWithAnOlderExpiredRollHasAnswered` and `TestAnExpiredRollOfAnEarlierGenerationIsNotPassedOver`.
