# revoked-signer-hides-revocation: revoking the lost members' certificates after a restore erases a revocation that every keeper holds

**Status:** fixed.

**Found by** an independent check of the fixes of recovery, by a model.

**What it takes.** An admin is revoked after the backup. The members' machines are lost, and the backup is restored with new certificates while the nodes are off. The operator revokes the lost members' certificates, and the nodes then return.

**How it showed.** `status` says HEALTHY, and the revoked admin pauses the cluster. 2 of 2 runs; control passed.

**Cause.** The leader could not verify a roll whose signer was now revoked. It skipped it without a word, and replaced the only copies. An expired signer or a changed authority takes the same path.

**Fix.** Such a roll counts as its keeper's word, and the log keeps that before the roll is replaced. A revocation or a removal is taken back once keepers of two names have told of it, which is a recovery's rule too.
Until then `status` names it, under `exclusions-unverified`. Only keepers that a recovery did not hear have such a word, or [their successors](restore-ignores-newer-keepers-removal.md). Believing a revoked signer outright would let a thief revoke the admins.

**Cost.** If all storage nodes share one certificate, the operator must repeat the revocation. Two stolen certificates of such keepers can invent one.

**Test.** `TestWhoseWordALeaderTakesForAMissedRoll` in `internal/roll`.
