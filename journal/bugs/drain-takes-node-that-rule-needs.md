# drain-takes-node-that-rule-needs: a drain removes a node that a new rule still needs

**Status:** fixed.

**Found by** an independent check of placement, by a model, on real processes.

**How it showed.** On five nodes, the rule was raised to five replicas. While the fourth was being copied, the drain of the fifth node was accepted, and removed it for good. The range stayed at four.

**Cause.** The dry run looked only at ranges with a replica on a node that is leaving or dead.

**Fix.** It also refuses a drain that leaves any rule fewer nodes, racks or zones than it needs. Nodes that are away but keep their places count, or maintenance would block drains again.

**What is left.** The bytes that a new rule has yet to copy are not counted, so such a drain can still take room that the rule needs. Counting them would scan the ranges under the map's lock.

**Cost.** None was seen.

**Test.** `TestADrainLeavesTheNodesThatANewRuleNeeds`.
