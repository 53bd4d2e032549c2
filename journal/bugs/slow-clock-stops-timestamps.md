# slow-clock-stops-timestamps: one slow wall clock turned a pause into a lasting stop

**Status:** fixed.

**Found by** an independent check of time and recovery, by a model, on the real programs.

**How it showed.** One member was down, and the other follower's wall clock was an hour slow. The leader was paused for 35 s. No timestamp came in the next 50 s,
and `status` blamed the storage nodes, which all ran.

**Cause.** The two clocks never agreed on the pause, so it stayed as skipped time. That was counted against every horizon, also those set after the pause. So each new roll had already run out.

**Fix.** Skipped time no longer counts. Each roll has [its own deadline](old-majority-drops-pauses.md), which includes just the pauses since it was published.

**Cost.** None. Timestamps stay behind by the pause until most wall clocks confirm it, as they do without a roll.

**Tests.** `TestARollFromAfterAPauseIsNotChargedForIt` in `groupsim`, and the control `old-charges-pauses` of `spec/deadline.pml`.
