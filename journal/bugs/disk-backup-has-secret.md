# disk-backup-has-secret: `backup --data` wrote the members' secret for proofs into the backup

**Status:** fixed.

**Found by** an independent check of security, by a model.

**How it showed.** In a cluster whose upgrade was not finalized, the file had the record `proof/secret`. A backup from the running
group did not.

**Cause.** Only the admin API took the secret out.

**Fix.** Encoding a backup takes it out, and so does decoding one, so that a group which is restored from an earlier file draws a
new secret.

**Cost.** None is known. Files that exist already keep the secret, until finalizing makes it worthless.

**Tests.** `TestABackupFileNeverHasTheSecret` in `internal/cli`.
