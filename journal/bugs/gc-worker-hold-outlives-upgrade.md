# gc-worker-hold-outlives-upgrade: after the documented upgrade, an old collector's hold stopped garbage collection for good

**Status:** fixed.

**Found by** an independent check of upgrades and garbage collection, by a model.

**How it showed.** A collector had used PD's protocol on 0.1.1, and was stopped as the guide said. Six lifetimes after the upgrade, the safe point had not moved. `meridian gc` named the hold, but `status` said HEALTHY.

**Cause.** Such a collector sets a hold named `gc_worker`, which never ends. The guide did not say to release it.

**Fix.** The guide and the changelog have the step `meridian gc release gc_worker`. No code has changed.

**Not taken.** To drop or ignore that hold. The cluster cannot tell that its collector has stopped, and one that runs relies on it.

**Test.** `TestGCSparesATransactionThatAHoldProtects` shows that such a hold keeps the safe point, and that this command frees it.
