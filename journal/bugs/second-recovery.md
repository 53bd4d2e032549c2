# second-recovery: a recovery just after another can make timestamps go back

**Status:** open.

**How it showed.** In seed 9202399 of `TestHardStorms`, one of 3,750 fresh ones. Member b was recovered, served for 20 ms, and was killed. A recovery at e then began
in the same term, and gave timestamps 45 ms below b's.

**Cause.** Not traced. Both recoveries seem to have taken nearly the same floor. It is not known whether the timestamp lease brought this, or whether the seed breaks an assumption of P1.

In the same search, seed 9200000 of `TestRollStormsWithACopy` gave a timestamp an hour ahead of the true time. That has not been traced either.

**Test.** `TestASecondRecoveryStartsAboveTheFirst`, in `groupsim`, is marked as expected to fail.
