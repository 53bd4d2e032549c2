# restored-node-stops-gc: a dead node that was newer than the backup passed for TiKV, and stopped garbage collection

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** A node joined after the backup, and was down when the restored members started. The safe point
stood still, and `meridian gc` blamed a node that is not `meridian-store`.

**Cause.** Its record came from the roll, which has no incarnations, and any record without one was taken for TiKV's.
The same test decided whether `client-go` is refused, who has notaries, whom finalizing waits for, and whether a
rival's start is checked by a probe.

**Fix.** All five ask `Record.IsStock`, which also goes by whether the node corroborates reports. The roll has always
carried that.

**Cost.** None.

**Test.** `TestANodeThatOnlyTheRollNamesIsNotTakenForTiKV` in `internal/placement`.
