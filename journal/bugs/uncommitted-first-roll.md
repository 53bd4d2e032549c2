# uncommitted-first-roll: a recovery trusts a first roll that bound nobody

**Status:** fixed. No release had it.

**How it showed.** In the simulator, the leader of five sent the cluster's first [roll](../roll.md) to one member, and died. The other three elected a leader that
reached no storage node, and so had no horizon. `recover` on the one member named nobody, and both groups served.

**Found by** a second reading, by a model. The moment is that of the first storage node, or of finalizing an upgrade.

**Cause.** A recovery takes the last state of the best log, with its uncommitted entries. It took the roll there for one that binds the old group.

**Fix.** The horizon counts only if some storage node shows a roll, since none is sent before it is committed. Otherwise the silent members must be named.

**Test.** `groupsim.TestARollThatNoKeeperHasSeenStopsNoOldMajority`, with a mutant.
