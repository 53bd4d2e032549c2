# move-misreported: `range move` and `range split` misjudge how their move ended

**Status:** fixed.

**Found by** an independent check on real processes, by a model, which saw `range move` call a completed move abandoned, once. The rest was found by reading.

**Cause.** That run was not traced. Two ways to its message were reproduced against a scripted server. The 3 s that the command allows for a late report
also ran while there was no leader. And a new leader calls a move's last steps `too-many-replicas`, which the command took for no move.
The opposite mistake was there too: any split passed for the one at `--key`, any loss of the replica for the move to `--to`, and a merge for either.

**Fix.** Only an unbroken run of answers without a move counts, and a move is under way while the range has both replicas. Success needs the very result that was asked for.

**Cost.** If a pause keeps an extra voter, the command waits, and says that planning is paused.

**Tests.** `TestAMoveThatEndsAfterAFailoverIsNotCalledAbandoned` and `TestAnotherChangeOfTheRangeDoesNotPassForTheOneAskedFor`.
