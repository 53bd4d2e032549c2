# recover-unreached-majority: `recover` beside a majority that nobody can reach starts a second group

**Status:** fixed. The argument below assumed that the majority must serve without any third party. With [the roll](../roll.md) it needs half of the
keepers, which `recover` takes from it. Where there is no roll, or too few keepers answer, the command refuses until the silent members are named as switched off.
`meridian init` makes another cluster with another ID, which is no fork of this one. The rest of this entry is from before that.

**How it showed.** In the simulator, one member of three was cut off, and was recovered while the other
two served on. Clients of the two groups got timestamps out of order.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The recovery cannot tell a majority that is cut off from one that is lost.

**Why no fix can reach it.** If nothing on the operator's side has any contact with the majority, then
that side sees just what it would see if the majority had been destroyed. `meridian recover` exists to
serve in that case. The majority sees only the loss of one member, and P8 demands that it serve. So both
do, until a message passes between them. The same holds for `meridian init`. Stop the old members first.
[recover-beside-live](recover-beside-live.md) is the part that can be fixed.

**Tests.** `TestRecoverBesideAMajorityThatNobodyReachesKeepsTheOrder`, `TestAnOldMajorityCannotRenewAfterTheKeepersHavePromised` and
`TestRecoverRefusesWhileAnOldMajorityCouldGoOn` in `internal/lab/sim/groupsim`.
