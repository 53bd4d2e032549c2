# relay-feed-draws-unreachable-members: a relay that reached one follower had no route feed for up to two minutes

**Status:** fixed.

**Found by** an independent check of the clients, by a model.

**How it showed.** Each of four relays was cut from all but one follower of five members. Timestamps and lookups went on, but their gateways' feeds fell 32 to 122 s behind, in three runs. Without the cuts it was at most 6 s.

**Cause.** The relay drew a follower at random, waited 5 s for it and 5 s for the leader, and drew again. Each such round had one chance in four.

**Fix.** If there are any, it draws only among the followers with which its frontend has a session, and that have not said that they hear no leader. In the same scene the feeds were at most 11 s behind, in one run on crowded cores.

**Not taken.** Trying the followers in turn. Three that are cut off would still cost 36 s.

**What failed.** At first, a relay with no such follower asked only the leader. An independent check, by a model, cut its only follower from the leader too, and the feed stayed off. That follower had it through the third member.
Such a relay now draws among all followers, and can need 50 s for that, as before.

**Cost.** None is known.

**Test.** `TestARelayPrefersTheFollowersThatItIsInTouchWith` in `internal/placement/feedserver`. It does not cover the frontend's judgement, which only the scene on real processes has shown.
