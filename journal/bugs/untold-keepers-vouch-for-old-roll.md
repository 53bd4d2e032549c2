# untold-keepers-vouch-for-old-roll: a restore believes keepers that were all removed while they were off

**Status:** open. An independent check of the fixes, by a model, found it.

**How it showed.** All three keepers were off, and were removed with `--switched-off`, so the group went on without a roll. The members' site lost power, and the keepers' machines started
again. A restore elsewhere heard them all, believed their last roll, and asked only for `--switched-off`. When the power returned, two groups gave timestamps.

**Cause.** `Survey.mayBeBypassed` needs a keeper that a leader has told of its removal. These were off from before the removal until the members were gone.

**Failed try.** A group does without so many keepers only if they are switched off, so they must have restarted before they can answer. A keeper therefore told a recovery whether it had
restarted since it stored its roll, and a restore asked for `--disk-lost` unless enough had run all along (`Roll.CanLose`). The check's scene then passed. But
`TestRestoreNeedsNoClockWithOnlyKeepers` failed on all three seeds: after a power cut to the whole site, a restore must need only `--switched-off`.

**Why no rule can tell them apart.** In both histories the keepers lose power at once, with the same roll, and start again when no member answers. The backup is the same too. They differ
only in what the members did meanwhile, and those are out of reach. So the try above is the price of a fix at the restore: each one after a full power cut would ask for the members' disks.

**Why the removal cannot be made safe.** Keepers that are off can be told nothing, and nothing else is sure to be in a later restore's reach. To refuse the removal would leave a cluster
whose keepers are all destroyed without that way out. So it takes the operator's word, and its refusal asks to switch the machines off and to "keep them so". The scene starts them again.

**Until then,** empty the directories of keepers that you remove with `--switched-off`, or start them once while the members run.

**Test.** `TestUntoldKeepersVouchForOldRoll`, in `make open-bugs`, is marked as expected to fail.
