# shared-draft-of-routes: gateways that shared a state directory showed a `SaveErr`

**Status:** fixed.

**Found by** [an independent check](../runs/breaking-saved-state.md), by a model.

**Cause.** All wrote their routes into one draft, and the later one failed to rename it. They could also mix their bytes, which cost only time, since all that comes from the file is checked.

**Fix.** Each save has a draft of its own. It first removes all others, so that killed processes leave at most one. A save whose draft has gone is no error, since another has taken its place.

**Test.** `TestClientsThatSaveRoutesTogetherLeaveOneWholeFileAndNoError`.
