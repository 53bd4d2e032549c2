# maintenance-just-after-election: a new leader granted maintenance beside a keeper that it could not call

**Status:** fixed.

**Found by** an independent check of commit 25aa22c0, by a model.

**What it takes.** A firewall between the members and one of three nodes, the leading member's death, and `maintenance start` for another node a second later.

**How it showed.** The command was refused before the election, and 10 s after it, but granted after 1 s. The node was stopped, and timestamps ended 40 to 55 s later. 2 of 2 runs; control passed.

**Cause.** A keeper counted until this term's calls to it had failed for 2 s.

**Fix.** To grant maintenance, and to say that a node may be stopped, a keeper counts only once it has answered in this term. `status` keeps the old test, or it would flicker after each election.

**Cost.** Just after an election, the command can take 2 s longer.

**Test.** `TestMaintenanceIsRefusedIfNobodyCouldTakeOverTheRoll`.
