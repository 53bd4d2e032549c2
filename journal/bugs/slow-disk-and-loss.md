# slow-disk-and-loss: two members of three serve nothing for 40 s

**Status:** open.

**How it shows.** `TestCongestionStorms` broke P8 on 2 of 500 fresh seeds, 88100027 and 88100483. In the first, one member is dead, another's disk takes 519 ms for a write, and 5% of packets are lost.
The two are verified and in the same term, but end with no leader. No answer was wrong.

**Cause.** It is not known, and neither is the commit that brought it. It has not been staged on real processes.

**Test.** `TestTwoMembersServeDespiteASlowDiskAndLoss` is marked as expected to fail.
