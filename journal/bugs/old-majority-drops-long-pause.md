# old-majority-drops-long-pause: a replaced majority woke from one pause, and gave lower timestamps

**Status:** fixed.

**Found by** an independent check of time and recovery, by a model, on the real programs.

**How it showed.** Two members had their wall clocks set back by two minutes. They were cut off and paused, while `recover` ran on the third. When they woke,
they gave a timestamp 32 s below one of the new group's.

**Cause.** The group's clock drops whatever part of a pause most wall clocks have not passed, and only that clock ended the roll.

**Fix and cost.** Those of [old-majority-drops-pauses](old-majority-drops-pauses.md): the roll ends by the monotonic clock.

**Test.** `TestAReplacedMajorityCountsItsPauses` in `groupsim`, with two slow clocks and a pause of 45 s.
