# short-scan-crawls-over-locks: a scan with a small limit crossed a dead gateway's locks one at a time

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** Beside 30,000 expired locks, a scan with the limit 1 had no answer in 30 s. Without a limit it took 4 s.

**Cause.** A page had room only for the pairs that were lacking, and a lock without a value used that room up.

**Fix.** Pages grow with the number of such locks that the scan has met, and the result is cut to the limit.

**Cost.** Such a scan can read more pairs than it returns.

**Test.** `TestAShortScanCrossesManyLocksInFewPages` in `internal/store/kvapi`.
