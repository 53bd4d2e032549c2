# busy-leader-makes-drain-exit-2: a busy leader made `drain` exit 2 while the drain went on

**Status:** fixed.

**Found by** an independent check of overload, by a model.

**How it showed.** `drain` was watching when 3,000 readers made the leader answer 429. It ended with the code for bad input, and
the node went on to its removal.

**Cause.** Every answer that was not JSON was taken for the status 400.

**Fix.** The statuses 429 and 503 are kept, with their reasons. A read is repeated after a 429, and a command that watches goes on
for as long as the leader is busy. Once an action has been accepted, no failed read gives the exit code 2 or 4.

**Cost.** None is known.

**Tests.** `TestNoFailedReadSaysThatAnAcceptedDrainChangedNothing` in `internal/cli`.
