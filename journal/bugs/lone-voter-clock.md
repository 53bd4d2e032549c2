# lone-voter-clock: one wrong date puts timestamps ahead for good

**Status:** open.

**How it showed.** In the simulator, `meridian recover` left one voter. It restarted with its date 300
days ahead, beside two learners whose clocks were right. Timestamps jumped by 300 days, and stayed there
after the clock was set right, since they can never go back.

**Cause.** A leader follows the wall clocks of the voters, and an only voter believes its own
(`internal/consensus/leadership/leader.go`).

**What may fix it.** Count the learners' clocks too, or let time leap only once a second clock agrees, if
the group has a second member.

**Tests.** `TestOneWrongClockAfterARecoveryDoesNotMoveTimeAheadForGood` in
`internal/lab/sim/groupsim/wrong_clock_test.go` is marked as expected to fail.
