# put-back-successors-clock: a voter that is put back takes the successor's time, and supports the deposed leader

**Status:** open.

**How it shows.** In the simulator, c restarts after its snapshot. Then the leader a is cut off from the members, b replaces it, and c is put back with its memory by 3 s.
It hears b once, and b dies. The relay gives lower timestamps, and a's term is confirmed, in 10 seeds of 10 at each format level.

**Found by** random rollbacks in [a model's second reading](../runs/second-reading-of-the-lease.md), in 2 seeds of 750, after [put-back-voter](put-back-voter.md) was fixed.

**Cause,** by reading. A follower takes the time from a leader's header without entering its term (`hearLeadersClock`). Its replies then have the old term and a
present clock, so the tally sees no rollback. No echo shows c its future, since b had last heard a later process.

**Test.** `groupsim.TestAVoterThatIsPutBackDoesNotLendTheSuccessorsTimeToTheDeposedLeader`.
