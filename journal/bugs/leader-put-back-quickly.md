# leader-put-back-quickly: a leader that is put back within a second gives old timestamps

**Status:** fixed. That holds for every snapshot that is over 1.5 s old. [The promises](../../docs/promises.md#what-cannot-be-detected) assume 2 s. It was what was left of [memory-rolled-back](memory-rolled-back.md).

**How it showed.** In the simulator, the leader's machine was put back with its memory and its clocks, by 3 s and by 45 s. Its own frontend then gave timestamps
that were as old, in 3 seeds of 3. With a third member dead, it did so after a stop of 300 ms, and not after one of 1.2 s. With all three running, it did so only
with no stop at all, since 300 ms are enough for an election. It ends with the first message from a follower, which shows the leader its own future.

**Found by** the [design's own notes](../members-time-floor.md), and shown in a second reading, by a model. The snapshot is a second world, replayed from the same seed.

**Cause.** A follower's poll replies count for 1 s after it has last checked the leader's clock. They named a term, and nothing that tells the leader from its own past.

**Fix.** A grant tells the leader's monotonic clock, and a follower's reply the latest reading of it that the follower has heard in that term. A reply does not count if it is ahead
of the grant by more than an allowance: twice the check's age, and at most 500 ms (`leadership/putback.go`). Every frontend's tally does this, for bare quorum checks too.
The 8 bytes are negotiated for each session and follow the tags, so gateways verify what they did before, and no format level is needed.

| other option | why not |
|---|---|
| Compare the grant with the follower's ceiling | Timestamps stand still in the roll's reserve, and a bare check has none. |
| Compare the group's clock, as each member keeps it | It needs a second of tolerance, and a way to overrule a follower whose clock is wrong. |
| A fixed allowance | A small one shuts out a relay that is much nearer to the leader than to the followers, and a large one hides more. |
| A trailing field without negotiation | Release 0.1.1 reads it as a voter, or as tags. |

**What still escapes.** Let a follower last hear the leader a time H after the snapshot, and let the leader have run for W since it woke. The follower's reply counts only if
H is at most W plus the allowance. On a local network that allowance is about a millisecond, so the first grants escape only if the follower has heard almost nothing since the snapshot.
But W grows until a follower's message reaches the leader, which then resigns if it is still behind. The follower's support ends 1 s after its last message, so with every message lost and a reply
that is 250 ms late, a snapshot can be 1.5 s old at the waking. This bound is worked out, and not measured. A hypervisor's generation counter covers younger snapshots, and our client refuses a timestamp below one that it has seen.

Nothing is checked where the frontend, the leader or the follower runs release 0.1.1. A second reading found [two ways round the check](put-back-unchecked.md).

**What it costs.** In alternating runs on a busy machine, `BenchmarkQuorumCheck` (two replies and their tally, with no sockets) took 48, 48 and 45 ns before, and 56, 61 and 65 ns after.
A first version copied each reply in the tally's loop, and took 80 to 90 ns. The peak load was not run.

**Tests.** `groupsim.TestALeaderThatIsPutBackWithinASecondKeepsTheOrder` failed before. `TestALeaderThatIsPutBackWithoutAStopKeepsTheOrder` takes the leader back by 0.1 to 3 s, and each test has a mutant.
`leadership.TestAReplyFromTheLeadersFutureSupportsNoGrant` has the allowance, and `safety.TestNoFrontendConfirmsALeaderWhoseClockHasGoneBack` the three kinds of real frontend.
The Spin models have no clocks, and the rule only adds refusals, which they allow already.
