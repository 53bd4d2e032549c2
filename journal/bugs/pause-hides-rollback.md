# pause-hides-rollback: two kinds of pause hid a member that was put back

**Status:** fixed.

**How it showed.** Both were staged in the simulator, with one member put back with its memory by just over 2 s.

1. A leader was paused and deposed, and then a voter was put back to the start of that pause. Frontends confirmed the deposed leader in 18 runs of 18.
   In seed 297 of `TestEdgeStorms`, timestamps went back by 0.56 s.
2. The victim was stopped for 0.6 or 0.8 s, and its monotonic clock then went on from where it had stopped. A term had two leaders in 8 runs of 8.

**Cause.**

1. Frontends compare the group's clock in a grant and a reply. But a member leaves its own pauses out of that clock, so the two were wrong by the same amount.
2. A contact bridged a pause of 1.5 s, and also a shift of 1 s. Together they are more than the 2 s of the youngest snapshot.

**Fix.**

1. A pause of over 0.2 s ends a member's support. A leader gets it back once a majority's wall clocks have been read since the pause, and nobody takes its time until then.
   A follower gets it back from the next heartbeat, and heartbeats that waited out the pause no longer set its clock back.
2. A member tells its recent short pause, and a contact ends if that and the shift add up to over 1.35 s.

**Cost.** A leader that still leads after such a pause grants again one round trip and a tick later. A holder that does not lead gives the lease up.

**Tests.** `groupsim.TestAPausedLeaderIsNotConfirmedByAVoterFromBeforeThePause` and `TestAClockThatLeavesOutTheStopDoesNotHideARollback` failed before.
With `TestRepliesThatCountTellTheRightTimeAfterAPause`, they catch seven mutants. The model is unchanged, since it had assumed both properties.
