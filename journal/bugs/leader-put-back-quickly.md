# leader-put-back-quickly: a leader that is put back within a second gives old timestamps

**Status:** open. It is what is left of [memory-rolled-back](memory-rolled-back.md), apart from what no server can prevent.

**How it showed.** In the simulator, the leader's machine was put back with its memory and its clocks, by 3 s and by 45 s. Its own frontend then gave timestamps
that were as old, in 3 seeds of 3. With a third member dead, it did so after a stop of 300 ms, and not after one of 1.2 s. With all three running, it did so only
with no stop at all, since 300 ms are enough for an election. It ends with the first message from a follower, which shows the leader its own future.

**Found by** the [design's own notes](../members-time-floor.md), and shown in a second reading, by a model. The snapshot is a second world, replayed from the same seed.

**Cause.** A follower's poll replies count for 1 s after it has last checked the leader's clock. They name a term, and nothing that tells the leader from its own past.

**Why it is a bug, and no assumption.** The follower knows better: it has heard a later clock and stored a later ceiling.

**The fix that is needed.** A poll reply must carry the group's time, and count for no grant from a clock that is over 1 s behind it. That reply is also what gateways verify under
TLS, so they and relays must learn the new form first. Until then, a hypervisor with a generation counter closes the gap, and our client refuses a timestamp below one that it has seen.

**Tests.** `groupsim.TestALeaderThatIsPutBackWithinASecondKeepsTheOrder` is marked. `TestALeaderThatTakesOverASecondToPutBackKeepsTheOrder` passes.
