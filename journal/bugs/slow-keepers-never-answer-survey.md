# slow-keepers-never-answer-survey: keepers with slow disks counted as silent in every survey

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** Each sync took 2.1 s at three keepers, which kept the roll well enough. Two members of three returned from a power cut,
and did not recover in 150 s. Release 0.3.0 took about 100 s.

**Cause.** The fix of [full-keeper-strands-recovery](full-keeper-strands-recovery.md) caused it. Each answer waited for a trial write of its
own, which is two syncs, and a survey waits 4 s. Trials also queued up.

**Fix.** A trial that succeeds stands for four times as long as it took, and at most as long as a roll. The next survey then finds a slow
keeper ready, and a fast one is still tried every time.

**Rejected.** A longer survey, which would delay every recovery beside a dead node.

**Cost.** A slow keeper misses one survey. If its disk fills just after a trial, it passes for sound until that runs out.

**Test.** `TestASlowTrialWriteStandsForTheNextSurvey`.
