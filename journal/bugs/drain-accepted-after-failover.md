# drain-accepted-after-failover: just after a failover, a drain counts both ends of a move

**Status:** fixed.

**Found by** a model, as a lead, and shown in the placement simulator. It has not been tried on real processes.

**How it showed.** In 11 of 20 runs, a drain that had no room was accepted within 3 s of a new leader's start, while a range was moving.

**Cause.** A new leader adopts a move only once its range has reported. Until then the dry run counted both the learner and the voter that it replaces as staying.

**Fix.** The dry run works out whom the learner will replace, as the adoption does.

**Cost.** None was seen.

**Test.** `TestADrainJustAfterAFailoverCountsOneEndOfAMove`.
