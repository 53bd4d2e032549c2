# move-drops-node-in-maintenance: a move in flight deletes the replica of a node that is in maintenance

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use (a planned reboot beside a move).

**How it showed.** A replica is being moved from s3 to s4. Maintenance of s2 is granted, and s2 is stopped. About 10 s later s2's replica has been dropped, and s3 keeps its own. 2 of 2 runs; control passed.

**Cause.** `voterToRemoveBeside` in `internal/placement/planner/target.go` ranks any voter that is away before the one that the move was meant to replace. It exempts silent zones, but not maintenance. `awaitsZone` even excludes nodes in maintenance.

**Fix.** No copy takes the place of a voter in maintenance, unless it was begun for that very voter. The same holds for an adopted copy whose purpose is unknown.

**Test.** `TestAMoveDropsItsOwnLeaverBesideAnAbsentReplica` and `TestAnAdoptedCopyDoesNotReplaceANodeInMaintenance`.
