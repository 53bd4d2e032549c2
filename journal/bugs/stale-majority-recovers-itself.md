# stale-majority-recovers-itself: two members that knew their disks to be stale recovered by themselves, and lost a hold

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** One disk was emptied, another was put back to a moment after the last roll, and the third member was down. The two logged that recovering "loses nothing".

**Cause.** A change that every member has stored needs no roll. `checkLosesNothing` assumed a sound survivor, and never looked for one.

**Fix.** It needs a survivor whose disk is not known to be empty or old. A promise marks a sound disk as stale too, so the disk records that this was the only reason.

**Cost.** Such members wait for the others, or for `meridian recover`. That includes a group of one whose disk was put back without a reboot.

**Tests.** `TestMembersThatKnowTheirDisksToBeOldDoNotRecoverByThemselves` with a mutant, `TestAnUnattendedRecoveryIsRepeatedAfterAnotherPowerCut`, and `resume/old-any-survivors` in Spin.
