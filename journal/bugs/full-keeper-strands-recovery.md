# full-keeper-strands-recovery: a keeper that cannot write makes a recovery end the old group, and never begin the new

**Status:** fixed.

**Found by** an independent check of the operator's tools at 917675b2, by a model.

**How it showed.** One keeper of three had a full disk, or one storage node's syncs hung. After a power cut, one member started a minute
late. The group never served again, though it did with that keeper dead. `status` did not name the keeper.

**Cause.** A survey counted a keeper that could answer a read. The two early members therefore ended their generation, and only then found
that the keeper could store no promise. The recovery also waited for every keeper that answered, even if the others were enough.

**Fix.** A keeper or storage node makes a synced write, which changes nothing, for each answer to a survey. If that fails, it says so, and
counts as silent unless it has promised already. What it knows is still weighed. If the write hangs, it does not answer. While no member
leads, `status` says why the last unattended recovery failed, and names the keepers that it lacked.

**Not taken.** Having the keepers promise before the members: with three, two promises already keep the old generation from settling a roll,
so the group would be stranded just the same. Counting a keeper as silent only once its promise has failed: that helps nine keepers, but not
three.

**Cost.** Each survey costs each node one sync, which runs beside its search for a leader. A node whose sync takes over 4 s counts as
silent in [its first survey](slow-keepers-never-answer-survey.md). A keeper that fails between the survey and its promise still stalls a recovery that needs it, as one that dies then does. A keeper
of 0.3.0 makes no trial write.

**Test.** `TestAKeeperThatCannotWriteCostsNoMoreThanADeadOne` and `TestRollStormsWithFullKeepers` in groupsim,
`TestANodeWhoseDiskHangsStrandsNoRecovery` in checks/keepers, and `full-disks` in spec/roll.checks, which shows that weighing such a
keeper's roll is safe.
