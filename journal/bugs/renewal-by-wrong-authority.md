# renewal-by-wrong-authority: servers take a renewal from another cluster's authority, and no new client is served

**Status:** fixed.

**Found by** an independent check of the fixes of certificates, by a model.

**What it takes.** One slip: `cert issue` renews the members with the `--ca` of another cluster. By reading, so does skipping step 1 of a change of authority.

**How it showed.** The command asked nothing, and exited 0. All three members logged "reloaded the certificate". Every new client then failed with
"certificate signed by unknown authority". 2 of 2 runs. The control passed.

**Cause.** `Issue` replaces the directory's `ca.crt` too, so the new files agree with each other. `checkSuccessor` (internal/trust/identity.go) compares role, name and host,
but never verifies the new certificate against the authorities in use. `checkRenewal` (internal/cli/cert.go) compares only the holder and hosts. By reading.

**Fix.** `cert issue` asks before it renews in a directory whose `ca.crt` does not accept the signer.

**Not taken.** Having servers refuse such files. One that had missed the middle of a proper change of authority would then keep its old certificate, and be cut off.

**Cost.** A script that means to move a directory to another cluster needs `--yes`. Files that were issued elsewhere and copied in are still taken.

**Test.** `TestIssuingAsksBeforeItRenewsWithAnotherClustersAuthority`.
