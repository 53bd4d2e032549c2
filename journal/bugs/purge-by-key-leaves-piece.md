# purge-by-key-leaves-piece: after a purge by key, a member that lagged gave out the route of a range that had been merged away

**Status:** fixed.

**Found by** an independent check, by a model, which saw it once on real processes. No key was lost.

**Cause.** The log named only the key. The leader forgot the whole merged route, and its tombstones. A member that had missed the merge forgot only the piece with that key.

**Fix.** The leader widens a purge to the bounds of its own routes before it logs it.

**Cost.** The record holds those bounds. A purge still drops every tombstone, so a lagging member can fill a gap that the leader already had.

**Test.** `TestAPurgeByKeyLeavesNoOlderPieceOfItsRoute` in `internal/placement` reproduced it.
