# restore-drops-recovered-members: a backup from just after `recover` restored a group of one

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** A backup was taken before the lost members had been started again. After its restore, those exited with "peer lists disagree".

**Cause.** A recovery makes plain learners of them, and `restore` left those out, like members that had never started.

**Fix.** The recovery records who was meant to vote, and `restore` keeps those that are still members.

**Cost.** None. A backup from after an earlier release's recovery still needs `--peers`.

**Test.** `TestABackupFromJustAfterARecoveryRestoresEveryMember`.
