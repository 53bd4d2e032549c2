# refused-node-keeps-roll: nodes that were turned away became keepers, and stopped timestamps

**Status:** fixed.

**Found by** a model's [second reading](../runs/second-reading-of-the-refusals.md), on real processes.

**How it showed.** A new cluster's only three nodes were [turned away](../moving-in.md#who-is-refused). It chose them as keepers, they stored no roll, and timestamps stopped within 45 s.

**Cause.** Every registered node that had not yet been found silent could be chosen.

**Fix.** A node counts as silent for the roll until a heartbeat of it has been accepted. The roll also says who is a newcomer, so a verdict has the keepers chosen again at once.
That closed a second hole: a newcomer that a restore knew only from the roll was never vetted, even if it reported a later timestamp.

**Cost.** Up to one more roll for each new node.

**Tests.** `TestOnlyANodeThatIsLetInIsAskedToKeepTheRoll` and `TestANodeThatARestoreKnowsOnlyFromTheRollIsStillVetted`, each with a mutant.
