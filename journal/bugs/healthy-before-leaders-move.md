# healthy-before-leaders-move: `status` says HEALTHY while a range is led from a zone that its rule bars

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** An operator's action.

**How it showed.** There are four zones, and a range has no replica in east. The rule gets `--leader-zones east`. After 10 s the copy is still running, z1 leads, and `status` says HEALTHY. The copy is slowed, to stand for more data. 2 of 2 runs; control passed.

**Cause.** Read, and `explain` shows the cause. `placementNeed` gives such a copy the cause `LeaderPreferred`. `counts.add` (`internal/placement/planner/explain.go`) counts that as neither misplaced nor misled.

**Fix.** The assessment counts a range as misled if it waits for a copy or a transfer to a preferred node, or if all its replicas are in barred zones.

**Test.** `TestACopyForTheLeadersZoneIsShown`.
