# renewal-by-wrong-authority: servers take a renewal from another cluster's authority, and no new client is served

**Status:** open.

**Found by** an independent check of the fixes of certificates, by a model.

**What it takes.** One slip: `cert issue` renews the members with the `--ca` of another cluster. By reading, so does skipping step 1 of a change of authority.

**How it showed.** The command asked nothing, and exited 0. All three members logged "reloaded the certificate". Every new client then failed with
"certificate signed by unknown authority". 2 of 2 runs. The control passed.

**Cause.** `Issue` replaces the directory's `ca.crt` too, so the new files agree with each other. `checkSuccessor` (internal/trust/identity.go) compares role, name and host,
but never verifies the new certificate against the authorities in use. `checkRenewal` (internal/cli/cert.go) compares only the holder and hosts. By reading.

**A fix, not yet tried.** `cert issue` asks if the directory's present `ca.crt` does not include the signer. A server keeps its certificate if the authorities that it has
in use do not accept the new one. Take care that a server which reads steps 1 and 2 of a change at once still follows: the new `ca.crt` then has the old authority too.

**Test.** `TestRenewalByWrongAuthority`, which is marked as expected to fail.
