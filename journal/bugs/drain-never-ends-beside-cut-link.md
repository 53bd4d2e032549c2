# drain-never-ends-beside-cut-link: a drain retries the same cut link, though another replica could send the copy

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a cut link), and an operator's action. There is only one possible target.

**How it showed.** The spare is cut off from the range's leader, but reaches the other replicas. The drain of 41 bytes is accepted. Its copy is given up after 30 s, and begun again over the same link 60 s later. Nothing has moved after 100 s. `status` does warn. If the other replica leads, the drain ends. 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control. Only leaders send copies. `abandon` (`internal/placement/planner/move.go`) blames only the target. Neither `refusal` nor `leaderNeed` asks `hears`, so the lead never moves.

**A fix, not yet tried.** When a copy is stuck and no other target exists, pass the lead to a voter that reaches the target. This matters most for a repair. A drain might instead be refused, since it leaves two voters apart.

**Test.** `TestDrainNeverEndsBesideCutLink`, which is marked as expected to fail.
