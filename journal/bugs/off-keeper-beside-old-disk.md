# off-keeper-beside-old-disk: a recovery trusted a roll, though a switched-off keeper could hide a later one

**Status:** fixed.

**Found by** an independent check of recoveries on real processes, by a model.

**How it showed.** Two keepers of three stored a hold. One was then switched off, and the other came back on an old disk. `recover` held no deletions, and the held snapshot was collected. With clocks that were 10 minutes slow, it asked nothing, and timestamps went back by 68 s. Two restores in a row lost a hold with no old disk: the first named two keepers, and the second named the third.

**Cause.** A roll counted as the last if the silent keepers alone could not have settled another. That left no room for the old disks that the promises allow, or for keepers that an earlier recovery had excused. The command did ask for the silent keepers' names, but a name says nothing of what is on a disk.

**Fix.** A plan that needs a keeper named or ignored does not take its roll for the last (`rollCall.missesNoRoll`). It holds deletions, starts above the nodes' stored timestamps, gives the clocks their margin, and refuses clocks that are plainly slow. The roll's own time now counts in that check. The new leader asks every node for a later roll, since that may have had new keepers. An unattended recovery names nobody, and was already refused in these cases.

**Rejected.**

- Doubting the roll only if a keeper has rebooted. The two restores need no reboot.
- Clearing `IsConclusive`. That would drop the wait for an old group of which the survivors are copies. It would also mark the floor as guessed for later generations, so that their unattended recoveries would need right clocks. And `--ignore-store` would no longer get past a write that a thief planted during the outage.

**Cost.** With up to six keepers, one dead keeper now means `meridian resume --deletions` after a `recover` or `restore`, and a wait of at least 10 s. Most clocks must then be right, and one fast clock of two moves time ahead. A stolen `store` certificate can move it by a minute. A write that is further ahead stops the command until the thief is named.

**Two faults of that fix**, found by a second independent check on real processes, by a model:

- Under TLS, one dead keeper stopped the restore of a group whose time was 10 minutes ahead of right clocks, and no flag helped. The nodes' timestamps now counted, but were judged against the backup and the clocks alone, so honest nodes passed for thieves. They are now judged against the roll's time too. That gives a thief nothing new, since the floor is above the roll's horizon anyway. Such a restore needs `--accept-slow-clocks`.
- A keeper that had been cut off waived the check of the clocks with its last reading of the oracle, which was as old as its roll. With clocks that were 10 minutes slow, timestamps went back by 33 s. No reading now waives the check if a keeper must be named. A limit on the reading's age was rejected, since a shorter cut would pass it. The waiver stays elsewhere, because [the remedy for `writes-ahead`](restore-slow-clocks.md) rests on it, and the manual now states it.

**What is left.** The disks look the same with and without a hidden roll, so:

- Clocks that are slow by more than the margin, and that nothing stored exposes, can [still send timestamps back](named-keeper-beside-slow-clocks.md). So can slow clocks beside `--ignore-store`, which takes a write far ahead of them for the thief's.
- The safe point may be that of the earlier roll, as the README's known issues say.
- Of seven or more keepers, a recovery may do without a few. If an earlier one named all but those few, and the named ones then answer alone, [nothing shows the generation in between](named-keepers-mislead-next-recovery.md).

**Tests.** `TestANamedKeeperMayHideALaterRoll` with two mutants, `TestBesideANamedKeeperTheFloorNeedsTheClocks`, `TestBesideANamedKeeperOnlyANamedThiefExplainsAWriteFarAhead`, `TestBesideANamedKeeperTheRollVouchesForWritesUpToItsHorizon`, `TestBesideANamedKeeperNoReadingOfTheOracleExcusesSlowClocks`, and `keepers/trusts-beside-named` in Spin.
