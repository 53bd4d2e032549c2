# expired-roll-beside-removed-node: with one name for all nodes and an expired signer, an absent node makes a restore forget a revocation

**Status:** open.

**Found by** an independent attempt to break the fixes of recovery, by a model.

**How it showed.** Four nodes shared a certificate, and one was drained or dead. All members were lost, and their certificates expired. After the documented restore, a revoked admin paused the cluster, in 3 of 3 runs. `status` did name the lost revocation. The control passed.

**Cause.** `areBorneOut` takes a silent address for another name, and the leader has no rule for a single name. This was read.

**Fix.** None was tried. Both could go by the nodes' registered names. Merely to skip silent nodes would believe a lone thief.

**Cost.** An operator must repeat the revocations that `status` lists.

**Test.** `TestAnExpiredRollOfOneNameCountsBesideARemovedNode`, which is marked as expected to fail.
