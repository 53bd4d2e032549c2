# move-replaces-wrong-replica: `range move` drops another replica than the one named, and breaks a hard spread

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action and one ordinary fault. No member fails, unlike in the lead in journal/leads.md.

**How it showed.** The rule has `--spread rack`. s2 crashed 5 s ago. A move from s3 to s4, both in r3, drops s2 instead. The range is left in r1, r3, r3. The command exits 1, and blames "a failover or a cancel". 2 of 2 runs; control passed.

**Cause.** Read, not proved. `refusal` in `internal/placement/planner/target.go` checks the spread as if `From` will leave. `voterToRemoveBeside` later prefers any voter that is away, and does not check the spread again.

**A fix, not yet tried.** Drop the replica that was named, or refuse the move. No choice of leaver may break a hard spread. Keep the majority check. Drains and balancing take the same path. See also move-drops-node-in-maintenance.

**Test.** `TestMoveReplacesWrongReplica`, which is marked as expected to fail.
