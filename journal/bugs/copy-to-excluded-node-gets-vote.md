# copy-to-excluded-node-gets-vote: a copy goes on to a node that a new rule excludes

**Status:** fixed.

**Found by** an independent check of placement, by a model, on real processes.

**How it showed.** A range was on three `disk=ssd` nodes, and a move to a `disk=hdd` node had begun, when `--require disk=ssd` was confirmed. Half a minute later that node had the data and a vote, and an allowed replica was deleted.

**Cause.** A running copy was checked against its rule's spread, but not against the nodes that the rule allows.

**Fix.** Such a copy is given up. Every rule that covers part of the range counts, since the split at a new rule's bound waits for the copy.

**Cost.** A repair can be given up too, and then begins again on an allowed node.

**Test.** `TestACopyToANodeThatANewRuleExcludesIsGivenUp`.
