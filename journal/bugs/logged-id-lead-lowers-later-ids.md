# logged-id-lead-lowers-later-ids: a quick second restore, of an earlier backup, began with lower IDs

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** The members' disks were put back by a few seconds, and the cluster got over that. A backup from afterwards was restored without keepers, and then one from before. IDs went back by 14 to 29 million, with right clocks. No release had this: [the rework of the lead](../the-clocks-lead.md) brought it.

**Cause.** A leader with an unproven log applies the floor for IDs at once, and then waits for the time that it stands for. The gap was logged as the IDs' lead, which never falls. Only later backups had it.

**Fix.** No lead of IDs is measured while the log is unproven. A true leap is logged by the first ceiling after that.

**Cost.** None. A true leap is still known only to the backups that follow it.

**Tests.** `TestAWaitForTheKeepersLeavesIDsNoLead` in `groupsim`, with a mutant. Its first version passed on the old code, since the simulator does not apply that floor for IDs. The test now does so itself.
