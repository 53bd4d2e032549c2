# raised-budget-ignored: a drain keeps a mistyped copy rate after the setting has been corrected

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action. `target.bytes_per_s` is 80 kB when a drain begins, and is set to 80 MB 5 s later.

**How it showed.** 60 s after the correction, the one copy, of 20 MB, still ran at 20 kB/s. At that rate it needs 17 minutes, and a range of 256 MB over three hours. `status` advised doing nothing, and `explain` said only that the node was draining. 2 of 2 runs; control passed.

**Cause.** A copy keeps the rate that it reserved. `lendIdleBudget` (internal/placement/planner/supervise.go) raises that only for a repair, or to outpace writes. `followProgress` lets a copy that advances go on without a deadline. This was read.

**Fix.** In each round, `topUpRates` gives every running copy the rate that a new one would get, as far as its five accounts have that free. Only adopted copies got this before.
Two relatives are mended with it. A copy follows when the last limit on rates is lifted. And a copy that is confined for having lasted 10 minutes, as one at a mistyped rate would be, rises to its share of the new budget.

**Cost.** A copy that began below a slot's rate now takes freed budget before a waiting copy does. A lowered budget still binds only later copies.

**Test.** `TestARunningCopyFollowsARaisedBudget`.
