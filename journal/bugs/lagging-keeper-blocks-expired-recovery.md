# lagging-keeper-blocks-expired-recovery: a keeper that lags by seconds blocks a recovery, if the roll's signer has expired

**Status:** open.

**Found by** an independent attempt to break the fixes of recovery, by a model.

**How it showed.** One node went down 15 s before a power cut, in which the members' certificates expired. With all nodes and two members back, there were no timestamps after 75 s, in 3 of 3 runs. `restore` refused too. The control recovered in 36 s.

**Cause.** [An expired roll counts](expired-signer-forgets-revocation.md) only if two names show that very roll. The older one has one name, so its keeper counts as silent. This was read.

**Fix.** None was tried. A keeper could count as having answered if its roll is older than one that two names show.

**Cost.** An operator must stop that keeper, and name it as switched off.

**Test.** `TestAKeeperWithAnOlderExpiredRollHasAnswered`, which is marked as expected to fail.
