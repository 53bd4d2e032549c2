# drain-never-ends-beside-cut-link: a drain retries the same cut link, though another replica could send the copy

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a cut link), and an operator's action. There is only one possible target.

**How it showed.** The spare is cut off from the range's leader, but reaches the other replicas. The drain of 41 bytes is accepted. Its copy is given up after 30 s, and begun again over the same link 60 s later. Nothing has moved after 100 s. `status` does warn. If the other replica leads, the drain ends. 2 of 2 runs; control passed.

**Cause.** Read, and borne out by the control. Only leaders send copies. `abandon` (`internal/placement/planner/move.go`) blames only the target. Neither `refusal` nor `leaderNeed` asks `hears`, so the lead never moves.

**Fix.** internal/placement/planner/cutlink.go. Heartbeats already list the peers that a node does not hear. If a copy's two ends are apart and no other target exists, the move passes the lead to a voter that reaches all replicas, once, and the copy goes on from there. A repair that has another target takes that at once. The choice of the next leader, balance, heat and a rule's preference then keep the lead away from both ends, or a replica would be lost again.

**Found on the way.** In the simulator, disk balance tried the cut link again every two minutes, and each failure kept other copies from the target for a minute. Balance and heat now pass over a node that is known to be apart from the range's others.

**Cost.** Such a range ends with two voters that do not reach each other, so it stops if its leader dies before the link is back. Two nodes that share no range do not know of their cut, so a first copy between them is still tried.

**Tests.** `TestOneCutLinkStopsNoDrainAndNoRepair` and `TestBalanceComesToRestBesideACutLink`, with the placement simulator's new command `sever`.
