# move-replaces-wrong-replica: `range move` drops another replica than the one named, and breaks a hard spread

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action and one ordinary fault. No member fails, unlike in the lead in journal/leads.md.

**How it showed.** The rule has `--spread rack`. s2 crashed 5 s ago. A move from s3 to s4, both in r3, drops s2 instead. The range is left in r1, r3, r3. The command exits 1, and blames "a failover or a cancel". 2 of 2 runs; control passed.

**Cause.** `refusal` in `internal/placement/planner/target.go` checks the spread as if `From` will leave. `voterToRemoveBeside` later prefers any voter that is away, and does not check the spread again.

**Fix.** A requested move removes the voter that was named (`leaverOf`). A drain's or balance's copy may still replace a voter that is down, but not if that would break a hard spread or a zone's count, and not in a pause. A copy is given up if a change of the rule or the labels would make it break the spread.

**A failed try.** At first every move removed its own leaver, unless another voter's wait had run out. The transcript `pd-9304-voters-cut-to-two` then showed a drain deleting one of three live replicas, five minutes before the repair. Safety won.

**Cost.** A requested move beside a dead node leaves two live replicas, as it found. A node that restarts can still lose the replicas of those ranges whose copies were under way.

**Test.** `TestAMoveDropsItsOwnLeaverBesideAnAbsentReplica` and `TestACopyStandsInForARepairOnlyIfTheSpreadAndTheOperatorAllow`.
