# revoked-signer-hides-revocation: revoking the lost members' certificates after a restore erases a revocation that every keeper holds

**Status:** open.

**Found by** an independent check of the fixes of recovery, by a model.

**What it takes.** An admin is revoked after the backup. The members' machines are lost, and the backup is restored with new certificates while the nodes are off. The operator revokes the lost members' certificates, and the nodes then return.

**How it showed.** `status` says HEALTHY, and the revoked admin pauses the cluster. 2 of 2 runs; control passed.

**Cause.** `Pusher.openRoll` cannot verify a roll whose signer is now revoked. `Publisher.Answered` sets `hasShown` all the same, and `missedRevocations` skips it without a word, so the only copies are replaced. By reading, an expired signer or a changed authority does the same.

**A fix, not yet tried.** Keep what such a roll lists, and have `status` name the revocations that could not be verified, so that the operator can repeat them. Believing a revoked signer outright would let a thief revoke the admins.

**Test.** `TestRevokedSignerHidesRevocation`, which is marked as expected to fail.
