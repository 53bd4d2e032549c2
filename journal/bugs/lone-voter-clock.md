# lone-voter-clock: one wrong date puts timestamps ahead for good

**Status:** fixed.

**How it showed.** In the simulator, `meridian recover` left one voter. It restarted with its date 300
days ahead, beside two learners whose clocks were right. Timestamps jumped by 300 days, and stayed there
after the clock was set right, since they can never go back.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A leader follows the wall clocks of the voters, and an only voter believed its own
(`internal/consensus/leadership/leader.go`).

**Fix.** An only voter counts the clocks of all members that it hears, admitted or not, and believes a time
only if a majority of those has reached it (`timekeepers`). That goes for its start, and for its steering
later. After a restart it waits for up to 0.5 s to hear them.

If no other member runs then, it has one clock, like a group of one. A wrong date looks to it just like a
long outage, so [the guide](../../docs/recovery.md) still says to replace lost members soon.

**Second reader.** The rule is right, but its test passed without the wait, since the learners were heard before
the election had ended. `TestAnOnlyVoterWaitsToHearItsLearnersClocks` starts them later, and catches the mutant.

**Cost.** An only voter whose learners are down serves 0.5 s later after a restart. Nothing is added to the
path of a timestamp.

**Tests.** `TestOneWrongClockAfterARecoveryDoesNotMoveTimeAheadForGood` in `internal/lab/sim/groupsim`, and
the mutant `only-voter-does-not-listen`. The models have no clocks.
