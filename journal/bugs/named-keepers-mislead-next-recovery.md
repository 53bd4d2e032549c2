# named-keepers-mislead-next-recovery: a recovery that hears only the keepers which an earlier one named loses a hold

**Status:** fixed.

**Found by** a model's reading of [off-keeper-beside-old-disk](off-keeper-beside-old-disk.md).

**How it showed.** In the simulator, a restore names six keepers of seven as switched off. The operator agrees to deletions, and sets a hold. The members and the seventh
keeper are then lost, the six are started, and the same backup is restored. The hold is gone, and deletions go on. It is the same with 10 of 15. We had thought that it takes
seven keepers, but it shows with three too, if the first restore names them all. By reading, the second floor also has no margin for slow clocks.

**Cause.** The first recovery leaves word of itself only on the keepers that it hears. If those are so few that a recovery can do without them, the next finds an
old roll on all the others, and takes it for the last.

**Fix.** The first recovery refuses until over half of the keepers answer, or the disks of all the others are given up, as for [site-returns](site-returns.md). The next then
hears of it, or must name keepers and so holds deletions.

**Our wrong guess.** We had rejected this because a cluster that has really lost those keepers could never be recovered, and printed a warning instead. But `--disk-lost` already
stated exactly that. Two other options stay rejected:

| option | why not |
|---|---|
| Any silent keeper holds deletions. | A large cluster would need an operator after a power cut that takes a zone. It does not help if the first recovery heard no keeper. |
| No hold or rule is confirmed until the named keepers are back or removed. | The steps that follow a recovery would wait for them, and a removed keeper still shows its old roll. |

**Test.** `TestARestoreBesideOnlyTheKeepersThatAnotherNamedProtectsAHold` in `groupsim`, with 13 splits of the keepers, and a mutant.
