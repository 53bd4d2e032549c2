# hold-of-collected-snapshot: after a restore, `gc hold` accepted a snapshot that had been collected

**Status:** fixed.

**Found by** an independent check of the operator's manual, by a model.

**How it showed.** On real processes: take a backup, wait until the nodes have collected beyond a timestamp, lose all members, and restore. `gc hold` of that timestamp succeeded. With the fix it is refused, and collection goes on.

**Cause.** The new generation took its safe point from the backup, while the nodes kept what they had done.

**Fix.** Each roll has the safe point, and no node is told to search or collect at one before a settled roll has it. A recovery that finds a later roll than its source takes that safe point, and ends the holds below it. To ask the nodes how far they have collected was rejected: the one that knows may be down, and a stolen certificate could move the safe point.

**A regression.** At first each report of locks waited for a new roll. An independent check of the fix, by a model, showed that with members' syncs of 0.8 s none came within the report's 2 s, so nothing was collected.
Nodes are now told the settled roll's safe point, and nothing waits.

**Cost.** Collection follows the safe point by up to one roll, or 5 s, and stops following it while over half of the keepers are away. The roll has a new field, which earlier releases ignore. The bug remains without a roll, once half of the keepers are named as switched off, and if the last leader ran 92fad4cc. Reads of such a snapshot fail as too old.

**Test.** `TestARestoreTakesTheSafePointFromTheRoll` and `TestNodesCollectOnlyAtASafePointThatTheRollHas`.
