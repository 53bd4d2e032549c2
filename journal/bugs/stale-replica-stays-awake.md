# stale-replica-stays-awake: a replica that has missed a change of its range stays awake beside a cut link

**Status:** fixed.

**Found by** the storage node's simulator, on fresh seeds.

**How it showed.** `TestSimulatorBesideACutLink` failed 4 of the 600 seeds from 5000, at 25aa22c0. One replica never rested. No seed lost service.
Any change to the store deals CI's 40 seeds anew, so about one such change in four would have failed CI.

**Cause.** A follower rested only once its partners had said that they reach its leader. Two kinds of replica never heard that.

- In seeds 5026, 5097 and 5511, its only other partner had left the range during the cut, and could say nothing of its leader.
- In seed 5164, a learner had got its copy just before the cut, and knew no leader. Only a request for pre-votes was answered with the leader's name, and a learner sends none.

**Fix.** `hasNobodyToTurnTo` in internal/store/cutlink.go. A replica rests after 3 s if it has no leader to call, and cannot be elected: it is a learner, or
the voters that have left make a majority impossible. The link's return wakes it, as does any Raft message, and the sweep still looks it up.
A replica that is wrongly taken for the leader now says who leads, too.

**Wrong guess.** We had put every failure down to a partner that left. The learner's case has none.

**Result.** All 700 seeds from 5000 pass.

**Cost.** One more small message, in answer to a follower that calls a former leader. No format changes.

**Tests.** `TestAFollowerWhosePartnerLeftDuringACutRests` and `TestALearnerThatMissedAnElectionRestsBesideACutLink`.
