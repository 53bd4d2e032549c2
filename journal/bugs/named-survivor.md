# named-survivor: a restore serves old data after a true `--switched-off`

**Status:** fixed. No release had it.

**How it showed.** Two nodes of three were cut off, and their range was rebuilt on the third, which then went down. The coordinator was restored from
an earlier backup, with the third node truthfully named as switched off. The other two served the old value, and in one scene two groups each
acknowledged a write. Release 0.1.1 had made them wait. Five tests of the witnesses showed it at format level 2.

**A wrong turn.** Those tests were first moved to level 1, as tests of a guard that the roll had replaced. A second reading, by a model, ran them at level 2 again.

**Cause.** One flag said two things: that a machine does not run, and that what only its disk knows may be lost. The first was true, and nobody had meant the second.

**Fix.** If the silent keepers could be the only survivors of a rebuild, the new generation keeps the witnesses' rule, and their ranges wait for them.
`--disk-lost` is the separate consent that spares the wait.

A survivor that then returned still served nothing: the restored log named the nodes that it had banned as its notaries. So a node's own seats now
leave out those that are accused, if it is one of the accusers.

Having `range recover` demand `--switched-off` whenever it leaves under half of the keepers was weighed too. A restore could then trust any majority of them.
But safety would rest on the lost nodes never starting again, which 0.1.1 did not assume.

**A second reading, by a model,** showed two more stale reads on real processes. Witnesses were only a range's own peers, but a rebuild can move keys to any
keeper: with `--accept-total-loss`, or by the repair that follows it. So every range now waits for those keepers, which the coordinator names with each lease
(`placement/witness.go`). To refuse the restore instead would have been shorter, but would keep timestamps waiting too, and `node remove` needs a leader.
The tests are `TestARangeThatWasRebuiltElsewhereWaitsForNodesThatAreOnlySwitchedOff` and `TestHeirsThatAreOnlySwitchedOffOutlastTheSurvivorsDisk`.

In a third scene, six keepers of seven were named as switched off for a rebuild, and were started again beside a restore that lacked the seventh. That looks just like one
keeper being down, so P4 now says that such machines must stay off.

**Cost.** The witnesses' code cannot be deleted with format level 1.

**Tests.** `TestTwoGroupsAfterARestoreFromBeforeARebuild` and the other tests of witnesses that [replaced-tests](../replaced-tests.md) names with this entry.
