# healthy-with-broken-spread: `status` says HEALTHY while a hard spread is broken and cannot be mended

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action.

**How it showed.** Three nodes are under `--spread rack`. One is restarted with another's rack label. After 15 s the range is in r1, r2, r2. `status` says HEALTHY, with no warning, and `explain` says "nothing needs to move". `status` does say that it cannot lose a rack. 2 of 2 runs; control passed.

**Cause.** `placementNeed` (`internal/placement/planner/need.go`) never tests `Spread`. It compares the range with `leastPenalty`, and `idealPlacement` (`spread.go`) lets that best case break the spread too.

**Fix.** One assessment (`assess.go`) lists all that is wrong with a range, and a broken spread is a cause of its own. The counts, `explain` and the choice of a move use that list. `idealPlacement` keeps to the spread where it can.

**Test.** `TestABrokenSpreadIsShownThoughItCannotBeMended`.
