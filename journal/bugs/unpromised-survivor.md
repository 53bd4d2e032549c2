# unpromised-survivor: a member that only a recovery's second survey found counted as a survivor without a promise

**Status:** fixed.

**Found by** a reading of the code, by a model. Only its test has shown it.

**How it showed.** The final plan went ahead, although it needed that member's promise to end the old group's reserve.

**Cause.** `Survey.Promised` checked only the members of the first survey.

**Fix.** Every survivor of the last survey must have stored the promise.

**Cost.** If that member never hears of the recovery, the command times out. A second run finds it from the start.

**Test.** `TestAMemberThatOnlyTheSecondSurveyFindsMustPromiseToo`.
