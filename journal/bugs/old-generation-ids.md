# old-generation-ids: an old leader hands out the new generation's IDs

**Status:** open.

**How it showed.** `meridian recover` was run on a member that was cut off with a storage node. That node
later reached the old leader again. 12 IDs were then given by both generations, although a recovery
starts far above the old IDs just to prevent that.

**Cause.** A leader takes the highest ID that a storage node reports as a floor for its own. It does so
even if that node knows a later fence, and so has the ID from another generation
(`internal/placement/nodes.go`, `internal/placement/ids.go`).

**What may fix it.** A leader should take no floor from a node that knows a later generation than its
own.

**Tests.** `TestTwoGroupsAfterRecoverShareNoID` in `internal/lab/checks/safety/recover_rivals_test.go` is
marked as expected to fail.
