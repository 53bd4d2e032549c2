# late-answer-hides-rollback: a late message made a member that was put back support a deposed leader

**Status:** fixed.

**Found by** a storm for [four corners that had only been read](../runs/second-reading-of-doubt.md), by a model. It was shown only in the simulator.

**How it showed.** The leader was cut off and replaced. Within half a second, a voter was put back by 2 s with its memory, and its clock was set forward by 0.6 to 1 s. A message of the old leader's from just after the snapshot then reached it.
Frontends gave that leader's timestamps again. It took about 35 such seeds to find one.

**Cause.** The setting of the clock ended the voter's support, as any pause does. But the late message renewed it, and told a time that was too near the true one for a frontend to notice.

**Fix.** After a pause, only an answer to something that the member has sent since then renews its support. An answer belongs to no contact unless it echoes a moment at which this process did send.
A contact also adds up the short pauses since it was last measured, where it took the longest.

**A wrong guess.** The check of echoes came first, and alone it mended one seed of five. The others answered a message from before the snapshot.

**Cost.** After a pause of over 0.2 s, a follower's replies count up to one round trip later. Each message takes a binary search.

**Tests.** `TestCornerStorms` in `groupsim`, and the last two in `leadership/contact_test.go`.

**Two remainders,** found by reading. No wrong answer was derived from either, and no storm has shown one.

- An answer from before a pause renewed no support, but still set the follower's clock, and made it forget the time that it had skipped. A member that was put back could so have told too early a time for a floor. The clock now follows only an answer that would renew support.
- An answer to a forgotten message still set `confirmed`, on which the leader's lease rests. It now sets nothing there. Testing for a whole contact was the other choice, but would also have dropped honest answers that took over a second.

`leadership/oldanswer_test.go` shows each on three real nodes, with a mutant.
