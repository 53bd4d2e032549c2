# put-back-successors-clock: a voter that is put back takes the successor's time, and supports the deposed leader

**Status:** fixed.

**How it showed.** In the simulator, c restarts after its snapshot. Then the leader a is cut off from the members, b replaces it, and c is put back with its memory by 3 s.
It hears b once, and b dies. The relay gives lower timestamps, and a's term is confirmed, in 10 seeds of 10 at each format level.

**Found by** random rollbacks in [a model's second reading](../runs/second-reading-of-the-lease.md), in 2 seeds of 750, after [put-back-voter](put-back-voter.md) was fixed.

**Cause.** A follower takes the time from a leader's header without entering its term (`hearLeadersClock`). Its replies then have the old term and a
present clock, so the tally sees no rollback. No echo shows c its future, since b had last heard a later process.

**Fix.** A follower whose clock is over 1 s behind the leader's takes that time, and renews its support, only once it has the leader's term, log and era. Until then, its old clock
keeps its replies from counting. Waiting for the term alone passes the test too, but the lease can move within a term.

**What it costs.** A member that was suspended with its clocks supports no grants until it has caught up.

**Tests.** `groupsim.TestAVoterThatIsPutBackDoesNotLendTheSuccessorsTimeToTheDeposedLeader` failed before, and has a mutant. `TestRollbackStorms` keeps the random rollbacks.
