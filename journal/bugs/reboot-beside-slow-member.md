# reboot-beside-slow-member: a reboot beside a member with very slow links stopped the group for good

**Status:** fixed.

**Found by** a model, which saw it once on real processes and kept it as a lead. It was then repeated in the simulator.

**How it showed.** One member of three had round trips of over 500 ms, and another rebooted. No leader served again.

**Cause.** The two verified members were too far apart for a lease, so nobody admitted the third. Yet they were a majority, so they were not asked to regroup, and a recovery was refused.

**Fix.** `internal/consensus/leadership/slowvoters.go`. A member without a vote notices that it has a prompt majority, while no verified voter has. After 3 s of that, it asks them to regroup.
If its admission has begun, a regrouping would leave it a learner. A leader without a lease then gives way, and after 9 s the voters no longer bar a recovery.

**Failed tries.** Regrouping alone left 6 of 18 simulated cases stuck. With recovery too, one was left, in which the slow leader rode out what it took for congestion.

**Cost.** In the simulator, timestamps are back after 6 to 10 s by a regrouping at round trips of up to 1.2 s, and after 41 s by a recovery. Without a roll, that recovery needs an operator.

**Test.** `TestARebootBesideAVerySlowMemberStopsNoPromptMajority`, in groupsim. The Spin models already let any voter resign, and any recovery begin, at any time.
