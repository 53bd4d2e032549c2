# put-back-voter: a voter that is put back forgets what happened during another member's short cut

**Status:** fixed.

**How it showed.** In the simulator, at both format levels, timestamps went back in three scenes. In each, b is put back with its memory by 3 s or more, and the member
that has kept the time has been cut off for only a moment.

1. The leader is cut off and replaced. Then b is put back, and its replies support the deposed leader.
2. Member c has not heard b since the snapshot, and misses a handover. Its log is not old, so it goes on with b, below the timestamps of that handover.
3. As the first, but the leader has not heard b since the snapshot, and reaches it again. So b takes the leader's time.

At level 2 there was a fourth: a follower with a hung disk stayed in an old era, and so supported a leader that was put back, with no reading of its clock.
A fifth was like the first, but b also restarted. A process that had yet to hear a leader supported any, and no message could show it its future.

**Found by** a model's second reading of the timestamp lease. The third and the fifth came up while the first was being mended.

**Cause.** The tally looked only for a leader that was put back, and not for a follower. And floors were taken only if the log was 2 s old.

**Fix.** Every poll reply tells the group's clock, and supports no grant that is over 1.5 s away from it. Gateways check that in proofs too.
A process supports nobody before it has heard a leader. A voter that has restarted on a shorter log or after 0.8 s, or that a member has not heard for 1.5 s, is in doubt. It counts for none of that member's grants, and the two exchange no promises, until others
have shown the group's present. A leader that needs it for a majority takes floors.

[One rule](../doubt.md) has since replaced the last part.

| other option | why not |
|---|---|
| Count only replies from the grant's own term | Second replies rest on earlier ones, and would cost a round trip more. |
| Doubt every voter that restarts | Built first. Each quick restart beside a silent member then cost an election. |
| Doubt only a voter whose clock is behind | It may take the leader's time before it is heard. |

**What it costs.** 8 bytes in each reply. If one member of three returns or restarts while another voter is away, timestamps wait up to 0.3 s and an election, and jump by 3 s. A member that hears the leader, but is
not heard by it, supports no grants, so frontends that need it take detours.

**Tests.** The scenes are in `groupsim`'s `short_cut_test.go` and `stuck_era_test.go`, with seven mutants. `proof.TestAGatewayTakesNoGrantFromTheLeadersPast` has another.
