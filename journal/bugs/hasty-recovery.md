# hasty-recovery: a recovery ended a regrouping that was under way, and was not finished

**Status:** fixed.

**How it showed.** In [the third run on real machines](../runs/whole-target.md), two members lost power for 10 s, and there was no timestamp for 94 s.

**Cause.** The third member counted their absence as time without progress, so it began a survey as soon as they returned, and acted on it without looking again.
The second phase had 15 s, and needed every survivor's answer within one round. When that failed, even the member that had begun it waited a minute for "another recovery".

**Fix.** [`recovery.Timer`](../../internal/recovery/timer.go) gives members that make progress 40 s, abandons a survey that is no longer due, and repeats its own failed attempt at once.
The second phase has 30 s, and goes on without a survivor that falls silent, if the plan holds without it. [congested-members](../congested-members.md) has the rest.

**Tests.** `TestWhenARecoveryIsDue` and `TestAnUnattendedRecoveryGoesOnWithoutASurvivorThatFallsSilent`. No test makes a real recovery fail halfway.
`TestNoRecoveryBeginsWhileAllMembersCanRegroup` runs the timer on simulated members, which return after 9 to 45 s over a lossy network with a cut link. A cut link did still cause a needless recovery,
until [regroup-beside-cut-link](regroup-beside-cut-link.md) was fixed. Members that all hear each other, and yet find no leader in 40 s, still try one.
