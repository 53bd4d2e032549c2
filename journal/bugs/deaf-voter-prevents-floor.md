# deaf-voter-prevents-floor: beside a link that was cut one way, five running members committed nothing

**Status:** fixed.

**Found by** `TestStormsBesideALastingFault`, in 1 of its first 2,100 seeds. It has not been staged on real processes.

**How it showed.** The leader's messages did not reach one follower of four. Two others were away for 3 s and 8 s. The leader stayed, and committed nothing for the 2 minutes that were left.

**Cause.** The two that returned were in doubt, so the leader needed a floor. But it counted the deaf follower, whose messages still came, among those that follow it, and so saw no need.

**Fix.** `tendDoubts` leaves out a follower that says that it does not hear the leader, and has confirmed nothing for 1.5 s. A leader may take a floor at any time.

**Cost.** One election.

**Test.** `TestAVoterThatDoesNotHearTheLeaderKeepsItFromNoFloor` replays that seed.
