# admin-revoked-by-file-recovers: an admin that was revoked by its file could run `recover`

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A member had missed the revocation, but all three storage nodes showed it. The plan even printed it, and the recovery was
carried out.

**Cause.** A certificate can be revoked in three forms. `checkCaller` had a list of its own, which lacked the serial number without an
issuer. That is the form of every certificate that `cert issue` makes.

**Fix.** `Credential.Revocations` lists the three, for this check and for the servers'.

**Cost.** None.

**Test.** `TestAnAdminIsRefusedHoweverItWasRevoked` in `internal/recovery`.
