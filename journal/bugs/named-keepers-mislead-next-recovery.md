# named-keepers-mislead-next-recovery: a recovery that hears only the keepers which an earlier one named loses a hold

**Status:** open.

**Found by** a model's reading of [off-keeper-beside-old-disk](off-keeper-beside-old-disk.md).

**How it shows.** In the simulator, a restore names six keepers of seven as switched off. The operator agrees to deletions, and sets a hold. The members and the seventh
keeper are then lost, the six are started, and the same backup is restored. The hold is gone, and deletions go on. It is the same with 10 of 15. We had thought that it takes
seven keepers, but it shows with three too, if the first restore names them all. By reading, the second floor also has no margin for slow clocks.

**Cause.** The first recovery leaves word of itself only on the keepers that it hears. If those are so few that a recovery can do without them, the next finds an
old roll on all the others, and takes it for the last.

**Why it is not fixed.** The second command sees just what it would see if there had been no first, and the silent keepers had died. So it cannot tell, and whatever stops it
also stops a recovery that is sound. These were weighed, and none was built.

| option | why not |
|---|---|
| The first recovery refuses, unless it hears more keepers than the next can do without. | A cluster that has really lost those keepers could never be recovered. |
| Any silent keeper holds deletions. | A large cluster would need an operator after a power cut that takes a zone. It does not help if the first recovery heard no keeper. |
| No hold or rule is confirmed until the named keepers are back or removed. | The steps that follow a recovery would wait for them, and a removed keeper still shows its old roll. |

**What has changed.** The first plan now warns of this, exactly when the keepers that it leaves are so few. The manual had advised to start or remove the named keepers, but
a removal leaves nothing on their disks. Unless `--disk-lost` names them, every range waits for them, so they are not easily forgotten.

**Until then.** Start the named keepers beside the new group. Until they have run there, take a backup after each change of rules or holds.

**Tests.** `TestARestoreBesideOnlyTheKeepersThatAnotherNamedProtectsAHold` in `groupsim` is marked as expected to fail. `TestNamedKeepersThatHaveRunSinceMisleadNoRestore` and
`TestNamedKeepersMisleadNoRestoreOfALaterBackup` show both remedies, and `TestAPlanWarnsIfTheNextCouldHearOnlyTheKeepersThatItNames` the warning.
