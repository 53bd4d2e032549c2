# newer-backup-hides-bypassing-group: a restore from a newer backup does not ask about a group that began from an older one

**Status:** open if the first group reaches no keeper, and fixed if it reaches any that the second restore hears. An independent check of the fixes, by a model, found it.

**How it showed.** The members were lost. A restore from a backup that was older than the keepers began a group at a site that was cut from them, so it served without a roll. That site
lost power. A second restore, elsewhere, used a newer backup, heard all keepers, and asked only for `--switched-off`. When the power returned, two groups gave timestamps. Under TLS they
did so even if the first group had reached one keeper, which told the second restore of it.

**Cause.** The second restore can learn of the first group only from the fences that nodes have stored. `Survey.isAbandoned` believes no single certificate among several, since a thief
could then move time. So one keeper's word was dropped altogether.

**Fix.** One node's word of a later generation now has a restore ask for the members' disks. The horizon still bounds time, so a thief gains only a question. If the word is true, the
wall clocks alone keep the new timestamps above the first group's.

**Cost.** A restore asks for `--disk-lost` too if a node lies about its fence, or if a generation ended after it had reached one node and before any had stored its roll.

**Why the rest is open.** If the first group reaches no keeper, the second restore has the same backup, and gets the same answers, as if the first had never been run. No rule can tell
the two apart. These remain, and none was taken:

- Every restore asks for `--disk-lost`. That is safe, but ends the promise that a restore which hears all keepers needs only `--switched-off`. A narrower rule
  [was tried](untold-keepers-vouch-for-old-roll.md), and already failed `TestRestoreNeedsNoClockWithOnlyKeepers`.
- The first restore refuses. But its backup names no keeper, so it sees the same as in a cluster that never had one, which could then never be restored.
- The log notes that a backup was taken without a roll, and every restore from a later backup asks. That would tell the cases apart by their past, but nothing says when the old file is
  gone, and older releases have noted nothing. It was not tried.

**Until then,** delete the backups from before the roll. If one was restored, empty that group's directories before you restore again.

**Tests.** `TestOneWitnessOfALaterGenerationHasTheOperatorAskedForTheDisks` has a mutant. `TestNewerBackupHidesBypassingGroup`, in `make open-bugs`, is marked as expected to fail. Its scene
passes with `ONE=1`.
