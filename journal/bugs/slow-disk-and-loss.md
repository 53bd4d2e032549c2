# slow-disk-and-loss: two members of three serve nothing for 40 s

**Status:** fixed. The fault was in the test.

**How it shows.** `TestCongestionStorms` broke P8 on 2 of 500 fresh seeds, 88100027 and 88100483. In the first, one member is dead, another's disk takes 519 ms for a write, and 5% of packets are lost.
The two are verified and in the same term, but end with no leader. No answer was wrong.

**Cause.** Neither the disk nor the loss: both were wrong guesses, and in the second seed no disk takes over 38 ms. In both, a member had been away for long, and the leader had proposed to demote it.
The storm then killed another, since no member had applied that yet. The returning member stored the entry, and so completed its own demotion. That left one voter of two, and a learner.

**Outcome.** The storm was wrong to demand an election. Those two must not serve by themselves, as [the promises](../../docs/promises.md#what-cannot-be-detected) explain, and no rule can withdraw a demotion that the dead member may have stored.
With a roll they recover by themselves. The storm now looks at the logs before it kills ([replaced-tests](../replaced-tests.md)).

**Test.** `TestTwoMembersComeBackIfTheThirdDiesDuringADemotion` stages this history, with the slow disk and the loss, and demands service within 45 s.
