# repair-abandoned-under-raised-rule: a range that is short of a raised rule gives up a repair into the dead node's rack

**Status:** fixed.

**Found by** an independent attempt to break the fixes of placement, by a model.

**How it showed.** Under `--spread rack`, a node died and the rule went from three replicas to five. After 75 s the range had two live replicas, beside three free nodes.

**Cause.** The choice of a target left out the dead replica, but `wouldBreakSpread`, from 6f6c29c9, counted it. The move ended as it began, and the range was forgotten until its next review.

**Fix.** Commit 39444335 swaps the two replicas, and reviews such a range again. The simulator had found [the same fault](raised-rule-breaks-spread-in-maintenance.md).

**Tests.** `TestRandomOrders`. On real processes, the scene no longer showed the bug, in one run.
