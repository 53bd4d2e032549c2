# refused-keepers-vouch-for-old-roll: a second restore believed keepers that the first had bypassed

**Status:** fixed. An independent check of 917675b2, by a model, found it.

**How it showed.** A backup from before the upgrade was restored. That group refused the keepers, and served without a roll. A second restore at another site heard all keepers, and
asked only for `--switched-off`. When the first site's power returned, two groups gave timestamps. It showed too if the first group was only cut from the keepers.

**Cause.** A recovery learned of a generation without a roll only from the fences that nodes had stored ([restore-trusts-abandoned-roll](restore-trusts-abandoned-roll.md)). A keeper
stored one only once it had registered, and one that is cut off can know nothing.

**Fix.** A roll no longer spares the operator `--disk-lost` and `--off-by` in three more cases:

- A keeper has spoken to a later generation. It stores the fence before it registers.
- The backup has no roll. An earlier restore of it may have begun a group that reached no keeper, and nothing could show that. This holds for storage nodes too.
- A keeper has been told of its removal, and the roll that was found lacks that. A lead of the same check suggested this, and a scene confirmed it: keepers that were all removed,
  and then started again, vouched for their last roll. A keeper now stores its removal, and tells a recovery.

**Failed try.** The second rule first broke a test whose backup came 50 ms after the first nodes, and so before the first roll. A user's script would do the same. `backup` now waits
up to 2 s for a roll that is about to begin.

**Rejected.** A removed keeper that refuses to start. It would be safe, but a restore would lose its roll and its muster.

Trusting a roll of a later generation than the backup's. The check's control expects that: the first restored group lets the keepers in, and the old backup is then restored again
with no more flags. But the keepers would show the same if one more restore had bypassed them in between. So the control was played with a backup from that first group, and held.

**Cost.** A restore from a backup without a roll always asks for the members' disks and the time, goes by the clocks, and holds deletions. Take a backup once the roll has begun.

**What is left.** The first restore may use a backup without a roll and reach no keeper, while the second uses [a later one](newer-backup-hides-bypassing-group.md) that has a roll.
No machine in reach then has any evidence. The same holds for [removed keepers](untold-keepers-vouch-for-old-roll.md) that first start again after the members are lost. A
`meridian-store` did not tell a recovery of its removal, which [was fixed later](removed-nodes-vouch-for-old-roll.md).

**Tests.** `TestKeepersCannotVouchForABackupThatHasNoRoll`, `TestAKeeperThatIsRefusedTellsARecoveryOfThatGeneration` and `TestKeepersThatKnowOfTheirRemovalVouchForNoRoll` each failed
before. `TestARollThatAGroupMayHaveBypassedNeedsTheOperatorsWord` has two mutants, and `TestABackupJustAfterTheThirdKeeperHasTheRoll` shows the wait.
