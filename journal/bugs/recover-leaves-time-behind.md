# recover-leaves-time-behind: after `recover`, timestamps ran half a minute behind

**Status:** fixed.

**Found by** an independent check of time and recovery, by a model, on the real programs.

**How it showed.** Two members were lost. Over 40 s later a storage node was restarted, and `recover` was run. Timestamps were then 33 s behind right clocks.

**Cause.** A keeper that has restarted makes the plan wait 35 s, and the new clock began at the time from before that wait. A step of over 10 s is corrected only after five minutes.

**Fix.** The plan's clock includes its wait. A pause of the member may prolong that wait, so pauses since its promise count as skipped time, which the wall clocks give back at once.

**Cost.** None.

**Tests.** `TestARecoveredClockCountsThePlansWait` in `groupsim`, two mutants in `internal/roll`, and the control `old-wait` of `spec/recovery-time.pml`. `TestReplacedMajorityStorms` bounds the lag too.
