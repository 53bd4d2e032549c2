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

**Second reader.** The tester's case is now refused. Each use of the lists was read for what a list of one member does to it. If a
removed name is added again at its old address, the group may wait to grow until that member has been heard. Nothing worse was found.

**Tests.** `TestARestoreRemembersTheMembersThatWereRemoved` in `internal/recovery`, and that scenario.
