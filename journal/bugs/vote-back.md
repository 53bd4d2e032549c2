# vote-back: a member that was paused stays without its vote for up to a minute

**Status:** fixed. It came with release 0.1.1.

**How it showed.** The leader of three was frozen for 14 s, lost its vote, and was woken. In 5 of 19 rounds it stayed a
learner for 12 to 57 s. A second failure in that time stops timestamps. No log said that a vote had gone or come back.

**Cause.** There were two, and it took both.

- A member that wakes answers its oldest messages first, so the leader measured eight round trips in a row that were as
  long as the pause. The wait before a large batch of entries is repeated was four such round trips, fixed when the batch
  first left. A build with prints logged waits of 34.3 and 42.5 s, for votes that came back after 34.6 and 42.7 s.
- The first batch was not lost on the way: the member dropped it. Its peers replace a silent connection once a second, so
  it woke to dozens of closed connections. It took each for a crash of the sender, and after a crash it ignores that sender
  for 10 ms, lest a late datagram make it seem alive. The same build logged those drops in each slow round.

**Fix.** No sample of a round trip counts for more than the lease of 500 ms. The backoff is worked out anew at each look,
from the samples as they are then, so one timely answer ends a long wait. A candidate's head start is bounded like its
turn. Connections that are found closed within 300 ms of a long pause count as no crash. Each member logs the loss and the
return of a vote.

The other waits that follow a round trip were read. The detector's and the poller's are worked out at each look, and the
gateway's and the batch queue's have caps.

**Result.** On real processes, 24 rounds of 24 had the vote back at the script's first look, after 0.4 s.

**Weighed.** A cap of 2 s on the first wait alone was tried first: 0 slow rounds of 23, but up to 2.5 s.

**Cost.** A peer that really crashes while this member is paused is noticed by its silence, in 120 to 240 ms.

**Tests.** `TestAPausedMemberGetsItsVoteBackThoughItsFirstBatchIsLost` and
`TestAPausedMemberTakesNoAbandonedConnectionForACrash` in `internal/lab/sim/groupsim`, with a mutant each.
