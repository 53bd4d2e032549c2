# restore-of-older-group-never-forms: a restored group did not form if a member had been added since the backup

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** The members were started with their usual command lines, and all but the restored one exited with "peer lists disagree".

**Cause.** `restore` took the backup's members, although the roll had told it of the later list.

**Fix.** Without `--peers`, it takes the members of a roll that is later than the backup. If `--name` is only in the backup's list, it takes that list, and says so.

**Cost.** The roll does not say who has voted, so a member that was added after the backup and never started is listed too. Without a roll, `--peers` is still needed.

**Test.** `TestARestoreBringsBackTheMembersOfALaterRoll`.
