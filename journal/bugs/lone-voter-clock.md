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

**It came back** in seed 9200000 of `TestRollStormsWithACopy`, where the only voter restarted an hour ahead while it was cut off from its
learners. The order held. The first fix had left that case, since a wrong date looks to one clock just like a long outage.

**Second fix.** The keepers of the roll now send their wall clocks with their answers. A lone clock moves time only as far as the median keeper
has come, at a start and later (`leadership/loneclock.go`). The keepers can only hold time back, so a thief cannot move it ahead.
Until they have settled a roll of this leader's, the time in doubt counts against the horizon. Otherwise a leader that
a recovery had replaced would serve again from the time in its log. Without a roll there is no second clock, and [the guide](../../docs/recovery.md) says so.

**Second reader.** The rule is right, but its test passed without the wait, since the learners were heard before
the election had ended. `TestAnOnlyVoterWaitsToHearItsLearnersClocks` starts them later, and catches the mutant.

**Cost.** An only voter whose learners are down serves 0.5 s later after a restart, and after a long outage needs one more roll. Nothing is added to the
path of a timestamp.

**Tests.** `TestOneWrongClockAfterARecoveryDoesNotMoveTimeAheadForGood` in `internal/lab/sim/groupsim`, and
the mutant `only-voter-does-not-listen`. For the second fix, `lone_clock_test.go` there, three mutants in `internal/roll`, and `spec/recovery-time.pml`,
which has the rule but not the time in doubt.
