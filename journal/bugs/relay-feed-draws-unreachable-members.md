# relay-feed-draws-unreachable-members: a relay that reached one follower had no route feed for up to two minutes

**Status:** fixed.

**Found by** an independent check of the clients, by a model.

**How it showed.** Each of four relays was cut from all but one follower of five members. Timestamps and lookups went on, but their gateways' feeds fell 32 to 122 s behind, in three runs. Without the cuts it was at most 6 s.

**Cause.** The relay drew a follower at random, waited 5 s for it and 5 s for the leader, and drew again. Each such round had one chance in four.

**Fix.** It draws only among the followers with which its frontend has a session, and that have not said that they hear no leader. In the same scene the feeds were at most 11 s behind, in one run on crowded cores.

**Not taken.** Trying the followers in turn. Three that are cut off would still cost 36 s.

**Cost.** A relay that is in touch with no follower takes the feed from the leader for a minute. That can also happen just after an election.

**Test.** `TestARelayAsksOnlyTheFollowersThatItIsInTouchWith` in `internal/placement/feedserver`. It does not cover the frontend's judgement, which only the scene on real processes has shown.
