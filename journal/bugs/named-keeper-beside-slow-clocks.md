# named-keeper-beside-slow-clocks: a recovery that names keepers can send timestamps back under slow clocks

**Status:** fixed.

**Found by** an independent check, by a model, as what [off-keeper-beside-old-disk](off-keeper-beside-old-disk.md) had left.

**How it showed.** In the simulator, two keepers of five are cut off, and the group serves on for two minutes. The members are then lost, the other three keepers are
named as switched off, and every wall clock is a minute slow. The restored group's timestamps go back by 45 s. With clocks that are 9 s slow, they keep their order.

**Cause.** Only the named keepers had the latest horizon, so the floor rested on the wall clocks, with a margin of 10 s. A cluster without a roll had the same fault.

**Fix.** A plan that may lack the latest roll [asks for `--off-by`](../asking-the-operator.md#the-time), a time by which the old group had stopped, and starts above that.
`--accept-slow-clocks` is gone.

**What came first.** A keeper says for how long it has held its roll, so one that was cut off had kept the old group's time, and the floor was above what most machines had reached.
At first only the holders of the newest roll counted, and timestamps went back by 24 s on real processes. With half of the machines, one keeper's leaping clock put them an hour ahead.
And a keeper that has restarted knows no such time, so it could never be complete. That code is gone too. We had thought that the rest could not be fixed, since no machine in reach
knows the time. The operator does.

**Cost.** One flag. With up to six keepers, one dead keeper causes it. Clocks that are over 70 s behind the stated time must be set.

**Tests.** `TestBesideNamedKeepersSlowClocksKeepTheOrderAfterRestarts` and `TestATimeThatHasYetToComeLeavesTimestampsNoLead` in `groupsim`, `TestAStatedTimeMustFitTheEvidence`,
`TestWithoutARollNoClockOrReadingSparesTheTime`, and a mutant for each.
