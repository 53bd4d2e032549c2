# expired-roll-beside-removed-node: with one name for all nodes and an expired signer, an absent node makes a restore forget a revocation

**Status:** fixed.

**Found by** an independent attempt to break the fixes of recovery, by a model.

**How it showed.** Four nodes shared a certificate, and one was drained or dead. All members were lost, and their certificates expired. After the documented restore, a revoked admin paused the cluster, in 3 of 3 runs. `status` did name the lost revocation. The control passed.

**Cause.** `areBorneOut` takes a silent address for another name, and the leader has no rule for a single name. This was read.

**Fix.** A silent node no longer counts as another name if the backup, or each member's log, has at least two nodes, and all under the name that shows the roll. A node that answers under another name still refutes it. Merely to skip silent nodes would believe a lone thief, and the roll's own records may be forged. On real processes, with one of four nodes dead, the revocation was lost before the fix and is kept with it.

**Cost.** If nodes of other names joined after the backup, and all of those are silent, a thief with both the shared key and an expired member's key is believed. A backup with fewer than two nodes shows no shared name, and the leader still has no rule for one. The restore then refuses, and an operator who overrides it must repeat the revocations that `status` lists.

**Test.** `TestAnExpiredRollOfOneNameCountsBesideARemovedNode`, which now gives the survey the backup's name, as `restore` does. `TestALogShowsWhetherASilentNodeMayHaveAnotherName` and `TestANodeOfAnotherNameOutweighsTheSharedNameInABackup` show the limits.
