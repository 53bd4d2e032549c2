# guessed-floor-takes-slow-clock: beside a roll that bounds no time, a plan believed the slower half of the clocks

**Status:** fixed.

**Found by** a reading of the code, by a model. Only its test has shown it.

**How it showed.** The roll's floor had been guessed, and two clocks of four were an hour slow. The new floor was an hour behind the time, so below what an earlier generation may have given.

**Cause.** [An earlier fix](lone-recovery-wrong-date.md) took the earlier clock beside any conclusive roll.

**Fix.** It does so only if the roll bounds time.

**Cost.** Beside such a roll, one fast clock of two moves time ahead, as it does without a roll.

**Test.** `TestARollWhoseFloorWasGuessedLeavesTheTimeToTheLaterClock`.
