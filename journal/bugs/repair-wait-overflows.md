# repair-wait-overflows: a `repair_wait` of decades acted as a short one

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model, from reading.

**How it showed.** In the simulator, a node that only the coordinator did not hear was replaced within an hour, under a `repair_wait` of 34 years. Under one of 100 years, every node counted as flapping.

**Cause.** Multiples of the wait overflowed.

**Fix.** The planner reckons with ten years at most.

**Test.** `TestAWaitOfCenturiesDoesNotOverflow`.
