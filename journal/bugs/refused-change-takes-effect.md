# refused-change-takes-effect: on an outdated log, commands exited 4, and took effect

**Status:** fixed.

**Found by** an independent attempt to break [the fix that asks the keepers](regroup-ignores-later-roll.md), by a model.

**How it showed.** Under `log-outdated`, `member add` and `node remove` said "refused". The member was added, and the node exited for good.

**Cause.** The wait for the roll ends with a refusal on such a log, and that wait follows the commit.

**Fix.** After a commit, that error says that the change is in force but cannot be saved, and the command exits 3 (`AfterCommit`). Refusing before the commit would not be enough,
since the log can be found outdated during the wait.

**Cost.** None.

**Test.** `TestAChangeToAnOutdatedLogIsNotCalledRefused`.
