# revoked-name-with-stray-space: `cert revoke --name` with a stray CR or space reported success, and revoked nobody

**Status:** fixed.

**Found by** an independent check of certificates, by a model.

**How it showed.** Two names from a file, one with a CR and one with a space, were reported as revoked. Both certificates still
got timestamps.

**Cause.** Only an empty name was refused.

**Fix.** The command and the leader refuse a name with a space at either end, or with an invisible character. Other names stay
revocable, since another authority may have issued them. The command quotes the name, and refuses a certificate's path in its
place.

**Cost.** A certificate whose name really has such a character must be revoked by its file or serial number. A misspelt name, also
one in the wrong case, is still accepted, since the cluster has no list of holders.

**Tests.** `TestANameWithAnInvisibleSlipIsNotRevoked` in `internal/cli`.
