# convert-blames-another-run: `raw convert` took the copies of a second run for obstacles

**Status:** fixed.

**Found by** `TestCommandsConvertManyPagesThroughAFailure`, [in simulated time](../simulated-scenes.md) with a member that paused.

**How it showed.** Two runs began together. One failed with "the transactional key exists, and is not overwritten: delete it". That key was the other run's copy, which no later run would have made again.

**Cause.** A run searches for obstacles before it makes the record. The slower run was still searching when the quicker one began to copy.

**Fix.** A run that meets an obstacle reads the record again. If another run has changed it, it goes on with that conversion.

**Cost.** One read, before a refusal.

**Test.** `TestAnotherRunsCopiesAreNoObstacle`.
