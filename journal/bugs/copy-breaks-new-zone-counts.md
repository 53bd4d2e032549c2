# copy-breaks-new-zone-counts: a copy in flight breaks the `--zones` counts of a new rule

**Status:** fixed.

**Found by** an independent check of placement, by a model, on real processes.

**How it showed.** A range was in the zones a, a and b, and a move from a to b had begun, when `--zones a=2,b=1` was confirmed. The copy got its vote, a replica in a was deleted, and b had the majority until a second copy undid that.

**Cause.** A zone's count was looked at only when the target was chosen. [The check of a running copy](copy-to-excluded-node-gets-vote.md) asked only whether the count was above 0.

**Fix.** A copy is given up if its target's zone is full, and its leaver is live and in a zone that needs it. Repairs go on, since they may exceed a count. So do the copies for a merge, whose targets are fixed: they would be begun and given up for ever.

**What is left.** By reading, a copy that already has its vote is not undone, and a range that awaits its split at a new rule's bound is not checked. Both are mended by a later move.

**Cost.** The bytes that were copied are wasted.

**Test.** `TestACopyGoesOnOnlyIfItKeepsANewRulesZoneCounts`. The new check hid the mutant that lets a drain choose a full zone, so that mutant now removes both checks.
