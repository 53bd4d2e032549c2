# restore-trusts-abandoned-roll: a second restore believed a roll that nobody had renewed

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** A backup from before finalizing was restored while the storage nodes were off, and a minute later again, under slow clocks. Timestamps began 15 to 20 s below confirmed writes.

**Cause.** The first restored group knew of no roll, and served past its horizon. The second restore still took that for a bound, and left out the nodes' timestamps.

**Fix.** A roll is not conclusive if the source, or the fences that nodes have obeyed, show a later generation which it may not have bound. One certificate among several is not believed, since a thief could then move time.

**Cost.** A restore goes by clocks and writes as well if the last generation ended after nodes had obeyed it, but before any keeper had its first roll.

**Test.** `TestARollThatALaterGenerationHasAbandonedBoundsNothing`, with a mutant.
