# second-recovery-by-clocks: a recovery by the clocks, just after one by the roll, went back

**Status:** fixed.

**Found by** an independent check of time and recovery, by a model, on the real programs.

**How it showed.** A group was recovered by the roll, and began 8 s ahead. It was lost at once, with its keepers. The next survivor's clock was 7 s slow, and its first timestamp was 1.6 s lower.

**Cause.** [second-recovery](second-recovery.md) had left a plan by the roll up to 10 s ahead. That used 7 s of the 10 s by which the next plan's clocks may be slow.

**Fix.** Every generation begins with the usual lead of 3 s. A plan by the roll needs no margin above the clocks, and waits until the horizon is only that far ahead.
If the wall clocks are slow, it goes by how long the keepers have had the roll. IDs begin 10 s ahead in every plan, since they do so after every restart of a group.

**Cost.** The longest wait is 37 s, and was 35.25 s for `recover` and 30 s for `restore`. From 37 s after the last roll there is no difference.

**Tests.** `TestARecoveryByTheRollLeavesTheNextItsWholeMargin` in `groupsim`, and its mutant. `spec/recovery-time.pml` now holds for clocks that are slow by
all but one tick of the margin, and its control `old-roll-ahead` is this bug. One test had the old wait as its limit: see [replaced tests](../replaced-tests.md#the-lead-of-a-new-generation).
