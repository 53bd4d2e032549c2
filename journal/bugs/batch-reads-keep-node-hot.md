# batch-reads-keep-node-hot: a range that is read in batches is split at its edge, and its node stays hot

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use

**How it showed.** A gateway read 10,000 keys evenly, with `BatchGet` of scattered keys. The planner cut three slivers off the range, and stopped. After 101 s, one node of five served 90% of about 5,000 keys a second. `explain` said "nothing needs to move". With batches of neighbouring keys, the load was shared within 37 s. 2 of 2 runs; control passed.

**Cause.** `mvcc.Load.Position` (internal/store/mvcc/access.go) is only the first key that a request touched, which is a batch's lowest. `traffic.Meter.Add` samples that, and `BusiestMiddle` splits at the samples' median. For 20 keys that is about 3% into the range. After three such splits, `worthSplitting` (internal/placement/planner/heat.go) takes the load for one hot key. It gives up for as long as the heat lasts. Read, and the bounds agree.

**A fix, not yet tried.** The split key must halve the keys that are served. Sample among all of a request's keys, weighted by their number. Raising `maxUselessSplits` would only make more slivers. Writes of many keys and long scans are sampled in the same way.

**Test.** `TestBatchReadsKeepNodeHot`, which is marked as expected to fail.
