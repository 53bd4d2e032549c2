# removal-forgotten: two healthy voters of a range never elect after a removal

**Status:** open.

**How it showed.** A leader removed a fourth voter that was behind. The news of the commit reached that
voter and the coordinator, but not the other two, and the leader's node died. Those two held the whole
log, and served nothing.

**Cause.** They believe that they are two of four. The removed voter could tell them of the commit, but
forgets it when the routes also show its removal (`internal/store/unknownsender.go`).

**What may fix it.** Keep the committed entry in the removed replica's tombstone, whichever way the
replica learns of its removal.

**Tests.** `TestRangeElectsALeaderThoughOnlyTheRemovedVoterAndTheRoutesHeardOfARemoval` in
`internal/store/removal_forgotten_test.go` is marked as expected to fail.
