# founding-lead-overrules-keepers: a founding's lead that was long gone let slow members move time ahead

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** A cluster moved in while two members' clocks were 30 minutes slow. They were set right, became slow again, and were right after a power cut. Timestamps were 30 minutes ahead, although the keepers' clocks had always been right. No release had this.

**Cause.** The members' lead counted as far as the keepers' or the founding's bore it out. The founding's was taken at its first size, for a month and more.

**Fix.** Only what is left of the founding's lead bears it out. That is [the record which never rises](rollback-throws-time-ahead.md). It is still needed, since a log of 0.3.0 has no record for the keepers.

**Cost.** None.

**Tests.** `TestAFoundingsLeadThatIsGoneOverrulesNoKeepers` in `groupsim`, with a mutant.
