# floor-ends-reserve: two seconds without a leader stop timestamps until the storage nodes return

**Status:** fixed. No release had it.

**How it showed.** Three real members served from [the reserve](../roll.md), with all storage nodes stopped. On a starved machine an election took over 2 s. Timestamps
then stopped for good, although all three heard each other. A partition of 5 s does the same in the simulator.

**Found by** a second reading, by a model.

**Cause.** A leader whose log is old takes [a floor from the time](../members-time-floor.md), in case the log lacks ceilings. In the reserve that floor is beyond the horizon.

**Fix.** Such a leader waits up to 1 s for every member to apply its first entry. If all do, none knew of a later horizon, and the floor stays in the reserve.

**What is left.** If a member is down at that election, or the leader's process or a voter's has just restarted, the floor is taken, and timestamps wait for the keepers.
To put the floor off until the member returns, the log would have to remember that it is owed.
That was weighed again, and not built. Such a log is now [unproven](regroup-ignores-later-roll.md), and waits for the keepers whatever its floor is. The member's return could not end that wait either:
the election may have lost ceilings inside the reserve, and that member's copy of them is replaced when it catches up.

**Tests.** `groupsim.TestTheReserveOutlastsSecondsWithoutALeader` and `TestARollbackIntoTheReserveKeepsTheOrder`, each with a mutant. The second mutant removes all conditions
at once. Without the wait for every member alone, the test passes, since [the term is then a floor](restart-hides-terms.md) too.
