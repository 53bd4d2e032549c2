# disk-backups-look-alike: `backup --data` printed the same time for an older log

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** The guide said to restore the backup that prints the latest time. A member that had missed a hold printed the same line as the leader.

**Cause.** Only a new ceiling moves a log's time, so times do not order logs.

**Fix.** `backup` prints the log's position, and the guide goes by that. The plan of a restore also says if the roll shows that its backup lacks a confirmed change.

**Cost.** None.

**Tests.** `TestBackupsOfOneTimeAreToldApartByTheirPositions` and `TestAPlanSaysWhetherItsBackupIsKnownToLackAChange`.
