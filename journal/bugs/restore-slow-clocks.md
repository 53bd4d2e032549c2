# restore-slow-clocks: timestamps go back if every machine has a slow clock at a restore

**Status:** open. No fix is possible, for the reason below.

**How it showed.** In the simulator, a group served for a minute after its backup, and then lost every
disk. The machines came back with wall clocks an hour behind, and the restored group gave timestamps
below those that clients had received.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A timestamp that only a reader used is stored nowhere but in the members' log. Without that
log, only the wall clocks bound it.

**Why no fix can reach it.** Every disk and clock that is left reads just as it would if the group had
been lost right after the last thing that was stored. The group may in truth have served for any length
of time after that, so no fixed margin is enough. Having storage nodes store each ceiling would only move
the problem to the loss of those nodes, and would make timestamps depend on them. Check the clocks before
a restore. [restore-floor](restore-floor.md) is the part that can be fixed.

**Tests.** `TestARestoreUnderSlowClocksEverywhereKeepsTheOrder` in
`internal/lab/sim/groupsim/undetectable_test.go` is marked as expected to fail.
