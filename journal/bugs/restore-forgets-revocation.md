# restore-forgets-revocation: a restore forgot a revocation that had been confirmed

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** The members were cut off from the storage nodes, and `cert revoke` succeeded. All members were
then lost. After the restore, the revoked admin paused the cluster.

**Cause.** The handler gave the keepers one second, and dropped the error.

**Fix.** The revocation is in force at once, as before. It is confirmed only once a settled roll has it. The
record's key now decides what a caller waits for (`Leader.AwaitSaved`).

**Cost.** With over half of the keepers away, the command waits for 30 s, and exits with 3. That includes revoking
a certificate that those keepers still use.

**Test.** `TestARepeatedActionIsConfirmedOnlyOnceTheKeepersHaveIt` in `internal/lab/checks/safety`.
