# rival-proposers: two members proposed to regroup, and waited for each other for ever

**Status:** fixed.

**How it showed.** Seed 328 of `TestHardStorms` did not come back, once the fix for
[regroup-large-log](regroup-large-log.md) had changed the order of its events. Every member ran, and said
that the members were agreeing on the group's log.

**Found by** the group simulator.

**Cause.** The first participant by name that the best log lists proposes. But a log need not be heard by
all, if it is that of a learner. Here a learner's log removed a, and only b had heard it, so both a and b
proposed. Each had accepted its own proposal, and a proposer withdrew only if a participant fell silent or
changed its voter ID.

**Fix.** A proposer also withdraws if a participant has accepted another proposal. It then waits for a random
time of up to about 300 ms before it proposes again, so that one of the rivals gets ahead.

The same change of order showed a smaller fault. Of two equal logs a member took its own, even if only the
other knew that a demotion was committed. It then waited for the demoted member. Now the other log wins.

The models need no change: they let a member give up its voter ID at any time, and let a regrouping take the
last change in its log as committed or not.

**Second reader.** 500 hard storms on fresh seeds all came back, and so did 500 ordinary ones over links of
5 Mbit/s to 1 Gbit/s. Nothing was found.

**Cost.** None.

**Tests.** `TestAGroupComesBackIfTwoMembersProposeToRegroup` and
`TestAGroupComesBackIfOnlyTheSecondMemberKnowsOfACommit` in `internal/lab/sim/groupsim`, each with a mutant.
