# name-reused-after-restore: a restore forgot which names had been removed

**Status:** fixed.

**How it showed.** A member was removed, a backup was taken, and the cluster was restored from it. `member add` then accepted that
name at another address, which the guide says is refused. No harm was shown.

**Found by** the check from outside, in the scenario `member-rules`.

**Cause.** The earlier lists of members are the only memory of a name, and a restore replaced them with its own list.

**Fix.** A restore keeps each of the last 32 removed members as a list of its own (`State.RestoredOn`). Names that were members at the
time of the backup are free, as are those in `--peers`, since a restore must be able to move the group to other machines. The new
generation shuts their old processes out.

**Cost.** None. The format is the same.

**Tests.** `TestARestoreRemembersTheMembersThatWereRemoved` in `internal/consensus/recovery`, and that scenario.
