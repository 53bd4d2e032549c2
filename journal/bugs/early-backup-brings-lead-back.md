# early-backup-brings-lead-back: after moving in, restoring two backups in turn took time back

**Status:** fixed.

**Found by** a model's [second reading](../runs/second-reading-of-the-refusals.md), and shown in the simulator.

**How it showed.** A cluster without a roll had [moved in](../moving-in.md) 30 s ahead of the clocks, and had caught up since. Its first backup was restored, and then a later one, each
with the true time. The second group began below the first one's timestamps.

**Cause.** A recovery added the lead that its own source had logged. The early backup brought the whole lead back, and the later one knew of none.

**Fix.** The founding record keeps the first lead. A recovery that may lack the latest roll adds that, so its floor depends on the stated time alone. Nor can one leader's fast clock,
which lowers the logged lead, mislead such a recovery any more.

**Cost.** Such a recovery puts the timestamps' time ahead by the first lead, which is under an hour, until it has caught up again. In 0.3.0 it did so even years later,
as an independent check of 917675b2, by a model, pointed out. That lead [now fades](../the-clocks-lead.md#retiring-a-lead), and is gone after eight months at most (`TestARestoreLongAfterMovingInBringsNoLeadBack`).

**Test.** `TestALaterBackupIsRestoredAboveAnEarlierOnesLead` in `groupsim`, with a mutant.
