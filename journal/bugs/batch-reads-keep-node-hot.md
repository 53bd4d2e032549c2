# batch-reads-keep-node-hot: a range that is read in batches is split at its edge, and its node stays hot

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use

**How it showed.** A gateway read 10,000 keys evenly, with `BatchGet` of scattered keys. The planner cut three slivers off the range, and stopped. After 101 s, one node of five served 90% of about 5,000 keys a second. `explain` said "nothing needs to move". With batches of neighbouring keys, the load was shared within 37 s. 2 of 2 runs; control passed.

**Cause.** `mvcc.Load.Position` (internal/store/mvcc/access.go) is only the first key that a request touched, which is a batch's lowest. `traffic.Meter.Add` samples that, and `BusiestMiddle` splits at the samples' median. For 20 keys that is about 3% into the range. After three such splits, `worthSplitting` (internal/placement/planner/heat.go) takes the load for one hot key. It gives up for as long as the heat lasts. Read, and the bounds agree.

**Fix.** A request's position is now drawn at random from all that it touches, and the meter gives it as many places in its sample as its keys deserve.
So the split key halves the keys that are served, for batched writes and scans too. Raising `maxUselessSplits` would only have made more slivers.

**Cost.** One random number for each key that is read or written. It was not measured.

**Test.** `TestTheSplitKeyHalvesTheKeysThatAreServed`.
