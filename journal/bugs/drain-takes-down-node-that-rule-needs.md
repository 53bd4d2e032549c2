# drain-takes-down-node-that-rule-needs: a drain removes a rebooting node that a new rule needs

**Status:** fixed.

**Found by** an independent check of placement, by a model, on real processes.

**How it showed.** On five nodes, the rule was raised to five replicas. The fifth node, still empty, was stopped for 15 seconds. Its drain was accepted and removed it for good, and the range stayed at four.

**Cause.** [The count of a rule's places](drain-takes-node-that-rule-needs.md) left out a silent node both before and after the drain, so the drain seemed to take nothing away.

**Fix.** A node that is to be drained counts until it has been silent for `repair_wait`.

**Cost.** If such a node is really dead, its drain is refused for that long. `node remove` does not wait for that.

**Test.** `TestADrainLeavesANodeThatANewRuleNeedsWhileItMayReturn`.
