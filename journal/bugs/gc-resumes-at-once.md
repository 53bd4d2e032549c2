# gc-resumes-at-once: after `gc off`, a new lifetime took effect at once

**Status:** fixed.

**Found by** an independent check of the clients at 917675b2, by a model.

**How it showed.** With a lifetime of 30 s, a hold on a snapshot was refused 3 s after collection had been switched on again. The manual
promises one lifetime. 3 of 3 runs.

**Cause.** The schedule kept its samples from before `gc off`, and they aged meanwhile.

**Fix.** Switching collection on drops them. Doing so when it is switched off would miss a cluster where 0.3.0 has done that.

**Cost.** None.

**Test.** `TestCollectionBeginsOneLifetimeAfterItIsSwitchedOnAgain` in `internal/placement`.
