# vacated-route: a healthy range never gets its route back after `recover`

**Status:** fixed.

**How it showed.** The surviving member last knew one range. That had since split, its upper half had
moved, and one of the old nodes had died. After `meridian recover`, the upper half had no route for as
long as clients used the lower half.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The old route defends the upper keys until it has been silent for a while. Silence is kept by
range ID (`internal/placement/claims.go`), and the busy lower half has kept that ID.

**Fix.** A report breaks a route's silence only for a claim that it contradicts: one to some of its keys,
or to its ID. The true owner of the vacated keys still defends them, since it reports when it is asked
about a claim.

**Cost.** None.

**Second reader.** The rule was read for a split whose upper half keeps the ID, a route that has
been merged away, and a thief's claim to the vacated keys. Such a claim still needs another
certificate's word, as it did beside an idle half. Nothing was changed.

**Tests.** `TestBothHalvesOfAForgottenSplitGetRoutesAfterRecover` in `internal/placement` stages that
route in the leader, on a simulated clock.
