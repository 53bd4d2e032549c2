# slow-keepers-never-answer-survey: keepers with slow disks counted as silent in every survey

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** Each sync took 2.1 s at three keepers, which kept the roll well enough. Two members of three returned from a power cut,
and did not recover in 150 s. Release 0.3.0 took 95 to 104 s.

**Cause.** The fix of [full-keeper-strands-recovery](full-keeper-strands-recovery.md) caused it. Each answer waited for a trial write of its
own, which is two syncs, and a survey waits 4 s. Trials also queued up.

**Fix.** Any write that succeeds stands for a trial, for ten times as long as it took, and at most as long as a roll. The next survey then
finds a slow keeper ready, and a fast one is still tried every time. Three recoveries took 86 to 103 s.

**A failed try.** At first only trials counted, and for four times their length. Recoveries took 147 to 163 s, presumably since that ran out
between their surveys. A longer survey was rejected, as it would delay every recovery beside a dead node.

**Cost.** A slow keeper can miss one survey. If its disk fills just after a write, it passes for sound until that runs out.

**Test.** `TestASlowTrialWriteStandsForTheNextSurvey`.
