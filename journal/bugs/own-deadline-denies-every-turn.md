# own-deadline-denies-every-turn: a loop that gave each try its own deadline never got a turn

**Status:** fixed.

**Found by** an independent attempt to break the fixes of the clients, by a model.

**How it showed.** Each try took 1.1 s of its 2 s. 4 of 4 transactions lost all 20 tries. This came with the fix of [deadlines-waste-every-turn](deadlines-waste-every-turn.md).

**Cause.** That fix took one `Commit`'s deadline for that of the next try.

**Fix.** Outside `Update`, a deadline counts only if it is the same as at the first loss.

**Cost.** None is known.

**Test.** `TestALoopWithADeadlineForEachTryGetsItsTurn`.
