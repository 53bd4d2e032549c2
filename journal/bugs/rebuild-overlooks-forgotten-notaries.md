# rebuild-overlooks-forgotten-notaries: after a restore had undone finalizing, a rebuild skipped its check of notaries

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** A backup from before finalizing was restored while all six nodes were off. One member then died, so the group could not finalize again. The nodes came back and served, and five of them died. `range recover` would give those up without `--switched-off`, which it demands otherwise. Had they been suspended with their clocks, they could have acknowledged a delayed commit beside the new range. That last step was argued, and not staged.

**Wrong guesses.** A node that stayed away from the restore on did not show it. The group finalized again without it, and its range never reported, so the rebuild counted as a total loss, which needs the flag.

**Cause.** The log had no seats, so the rebuild used the rule of level 1, under which a survivor of the range stops the lost nodes. They were at level 2, where only their notaries do.

**Fix.** After a restore or recovery, a lost node without logged seats must be named as switched off if any node's disk is at level 2. Finalizing first is not possible, since that needs every node.

**Cost.** One more flag in that case, even for a single lost node. One lying node can cause the demand. If no node from before the restore is left, nothing shows the level, but that is a total loss, which needs the flag anyway.

**Test.** `TestOneFinalizedNodeShowsThatAnAbsentOneMayHaveNotaries` and `TestARebuildNeedsTheOperatorsWordIfARestoreForgotTheNotaries`.
