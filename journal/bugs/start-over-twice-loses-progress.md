# start-over-twice-loses-progress: two runs of `raw convert --start-over` erased each other's progress

**Status:** fixed.

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** Two runs began 0.5 s apart. Both then took their own copies for the application's keys, and so did every later run. No raw key was lost.

**Cause.** After its search for obstacles, a run with `--start-over` replaced whatever record it found, also one that the other run had advanced meanwhile.

**Fix.** It replaces only the record that it read before the search. With any other it goes on, if the prefix is the same.

**Cost.** None.

**Test.** `TestStartingOverErasesNoProgressThatAnotherRunHasMadeMeanwhile`.
