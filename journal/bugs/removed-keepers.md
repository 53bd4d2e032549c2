# removed-keepers: `node remove` lets a replaced majority serve timestamps again

**Status:** fixed. No release had the roll.

**How it showed.** On real processes, one member and seven keepers of nine were cut off, and recovered. That needs nobody's word, since the old majority
cannot renew the roll. Its operator saw seven dead nodes that held no data, and removed them. Both groups then served, and the old one's timestamps were 3.3 s behind.

**Cause.** The leader excused every keeper that was gone. Only `range recover` checked that enough were left, and only if it had keys to rebuild.
`node remove` did not, and nor did the end of a silent node's drain.

**Fix.** The check is now where keepers are excused (`roll/excuse.go`), and the operator's word is in the node's record. `node remove` asks for it with
`--switched-off`, and a drain waits. Two gaps of the same kind were found by reading:

- A recovery asked for no keeper if all but two of nine were excused, and those two were silent.
- A keeper that is truthfully named may have been the one that was left, and have let the old group choose new ones. So `recover` then asks for the silent members too.

**Tests.** `TestAnOldMajorityCannotServeAgainByRemovingTheKeepers`, `TestKeepersThatMayRunAreNotExcusedIfARecoveryCouldGoByThem`,
`TestARecoveryWaitsForTheFewKeepersThatAreNotExcused` and `TestANamedKeeperDoesNotShowThatTheOldGroupStops`, with four mutants.
