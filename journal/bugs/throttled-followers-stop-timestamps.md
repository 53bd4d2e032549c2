# throttled-followers-stop-timestamps: two followers that pause for over 0.2 s in every round trip stop timestamps

**Status:** open.

**Found by** a reading by a model, and shown by an independent check of the leads, by another.

**How it showed.** The members were 40 ms apart. Both followers were stopped for 260 ms and ran for 30 ms, by turns. Timestamps had gaps of 18 s, in 2 of 2 runs, and none was wrong. With the same share of time in pauses of 170 ms, the longest gap was 2.6 s.

**Cause.** A gap of over 0.2 s in a member's clock may be a clock that was set after a rollback. So only an answer to a later message renews its support for the leader, and here each such answer comes after the next gap. This came with the fix of [late-answer-hides-rollback](late-answer-hides-rollback.md).

**Fix.** None was tried. The member cannot tell a pause from such a rollback, and to undo the earlier fix would let timestamps go back. A longer limit would use up the margin by which frontends notice an old time.

**Cost.** Timestamps stop for as long as a needed follower never runs for one whole round trip.

**Test.** `TestTimestampsGoOnThroughFollowersLongPauses`, which is marked as expected to fail. `TestTimestampsGoOnThroughFollowersShortPauses` is its control.
