# routes-wait-behind-blocked-tcp: with the leader's TCP blocked, changed routes waited for 6 to 8 s

**Status:** fixed.

**Found by** an independent check, by a model, which saw a wait of 5.6 s.

**What it takes.** The followers cannot reach the leader over TCP, but datagrams pass. A route changes, and is looked up.

**How it showed.** A lookup after a split waited 7.4 s. Routes that had not changed were given as usual.

**Cause.** Raft and the quorum checks go on over datagrams, but followers pull routes over TCP. So no watermark could be committed until the
[trial calls](../trial-calls.md) had failed three times, and moved the lead.

**Fix.** The leader hands over if an answer waits for a watermark, and no majority has pulled for 2.5 s, although one had in this term. The same lookup then waited 2.6 s, in one run.

**Not taken.** Giving the route out after a time limit. The handover would still follow, and the successor would then lack a route that was given out.
It would refuse every lookup until that range had reported, so a wait for a few routes would become one for all.

**What remains.** In both runs the next lookup waited 2.0 s more. The guess is that the node which led the split's other half was still calling through the old leader.
A leader whose TCP is blocked before any follower has pulled still waits for the trial calls.

**Test.** `TestALeaderThatItsFollowersCannotPullFromHandsOver`.
