# rollback-throws-time-ahead: after a rollback, release 0.3.0 moved time 30 days ahead

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** The members' clocks were 30 days slow, and the keepers' were right. The members were upgraded and rolled back, and started with right clocks after a power cut. Timestamps were 30 days ahead.

**Cause.** [The rework of the lead](../the-clocks-lead.md) logged any measured lead under `founding/lead-ms`, and limited it only on reading. Release 0.3.0 takes that record for a founding's lead, and adds all of it.

**Fix.** The measured lead has its own record, `clock/lead-ms`. The old one means what it does in 0.3.0: a founding or a recovery sets it to no more than the founding's lead, and leaders only lower it. The higher of the two counts, so a log of 0.3.0 keeps its lead.

**Cost.** One more record. Release 0.3.0 carries it along without lowering it. After a second upgrade, the first leader corrects it. If that upgrade is made with all members down, or by a restore, the old value is added once, which can move time ahead by up to an hour.

**Tests.** `TestTheFoundingsRecordOnlyFalls` in `groupsim`, with a mutant.
