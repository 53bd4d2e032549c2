# raised-budget-ignored: a drain keeps a mistyped copy rate after the setting has been corrected

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action. `target.bytes_per_s` is 80 kB when a drain begins, and is set to 80 MB 5 s later.

**How it showed.** 60 s after the correction, the one copy, of 20 MB, still ran at 20 kB/s. At that rate it needs 17 minutes, and a range of 256 MB over three hours. `status` advised doing nothing, and `explain` said only that the node was draining. 2 of 2 runs; control passed.

**Cause.** A copy keeps the rate that it reserved. `lendIdleBudget` (internal/placement/planner/supervise.go) raises that only for a repair, or to outpace writes. `followProgress` lets a copy that advances go on without a deadline. This was read.

**A fix, not yet tried.** When a budget rises, give running copies at least a new slot's rate, as `restoreAdoptedRates` does for adopted ones. Moves for rules, balance and full disks, and moves by hand, share the code. Raise it through the accounts, or the hard limits would be exceeded.

**Test.** `TestRaisedBudgetIgnored`, which is marked as expected to fail.
