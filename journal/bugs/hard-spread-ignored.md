# hard-spread-ignored: after a cancelled merge, two ranges ignore `--spread`, and `status` says HEALTHY

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action.

**How it showed.** A `range merge` is cancelled during its copy. A third rack is added, and the rule gets `--spread rack`. After 60 s both ranges still have two replicas in r1, and none in r3. `status` says HEALTHY, and `explain` says "nothing needs to move". 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control. `noteMove` (`internal/placement/planner/pin.go`) makes the two ranges partners for 35 minutes, and later moves renew the pin. `Cancel` and `abandon` do not undo that. `placementNeed` (`need.go`) returns no need for any range that has a `mergePartner`. That hides `--zones` counts too.

**Fix.** A partnership ends as soon as its proposer no longer works towards the merge, and both ranges are then reviewed. While it lasts, it excuses neither a hard spread nor a zone's count. A merge waits if its next copy would break the spread, or go to a node that the rule or a drain excludes.

**Test.** `TestACancelledMergeKeepsNoRangeFromBeingSpread`.
