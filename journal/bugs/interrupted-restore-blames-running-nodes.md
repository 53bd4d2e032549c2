# interrupted-restore-blames-running-nodes: an interrupted `restore` advised naming running nodes as switched off

**Status:** fixed.

**Found by** an independent check of recovery, by a model.

**How it showed.** Ctrl-C during the survey gave a refusal that listed every storage node for `--switched-off`. 2 of 2 runs; the control passed.

**Cause.** The command planned from the unfinished survey before it looked for an interruption.

**Fix.** It looks first.

**Cost.** None.

**Test.** `TestAnInterruptedRestoreBlamesNobody`.
