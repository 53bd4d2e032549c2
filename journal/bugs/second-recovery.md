# second-recovery: a recovery just after another could make timestamps go back

**Status:** fixed.

**How it showed.** In seed 9202399 of `TestHardStorms`, one of 3,750 fresh ones. Member b was recovered, served for 20 ms, and was killed. A recovery at e, which had
heard nothing of that, then gave timestamps 45 ms below b's. Every wall clock was right, and there was no roll. The timestamp lease had no part in it, nor had the equal terms.

**Cause.** A floor from the clocks was 10 s above them. That margin covers the 3 s by which timestamps can lead the group's clock, and 7 s of error. But a recovered group
began at its floor, the whole 10 s ahead, and so left the next recovery no room for error at all. In the seed, the first plan took a survivor's kept time, which led the wall
clocks by 88 ms, within the 100 ms that steering allows. Its floor was 25.522 s. The second had only the wall clocks, and took 25.477 s. Clocks that were 5 s slow, which P1 allows,
would have done the same for 5 s, and so would a `restore`. [restore-lead-adds-up](restore-lead-adds-up.md) had held the lead at 10 s, and missed that this left no slack.

**Fix.** A plan that has no conclusive roll waits its margin out, as Spanner's commit wait does. The generation begins 10 s later, with the usual lead of 3 s
(`guessWait` in `internal/recovery/plan.go`). The floor is thus 13 s above the clocks, so they may be 10 s slow. The number of the generation had no margin either, which the new test found, and now has the same. A recovery by the roll is unchanged, since it may run
unattended and needs no clock. It still began 10 s ahead, until [second-recovery-by-clocks](second-recovery-by-clocks.md).

**Weighed and rejected.**

- A larger margin, with no wait, is used up in the same way. To allow for an error, a plan must start that far ahead, and so must wait that long.
- Storing the floor with the survivors' promises would mend this seed, but not a `restore`, nor a recovery on a member that was away.

**Cost.** 10 s more for `recover` and `restore` at format level 1, without storage nodes, or with half of the keepers named as switched off.

**Tests.** `TestASecondRecoveryStartsAboveTheFirst` and `TestARecoveryByTheClocksStartsAboveOneByTheRoll` in `groupsim`, four mutants in `internal/roll`, and
`spec/recovery-time.pml`, whose control `old-margin-ahead` is this bug. The simulator used to skip a plan's wait when there was no roll: see [replaced tests](../replaced-tests.md#the-wait-of-a-recovery).

The same search found a timestamp an hour ahead. That was the rest of [lone-voter-clock](lone-voter-clock.md).

**A third seed,** 9200331 of `TestRollStormsWithACopy`, failed after these fixes, through an older hole. A recovery that every member had answered took the old group for stopped, and
waited only until the wall clocks reached the horizon, with no slack. But one answer came from a copy of the only voter, whose first machine served on for some milliseconds more.
A `recover` by the roll now always waits as if the old group ran, which takes up to 5 s more, or up to 36 s in all if the keepers have restarted.
`TestARecoveryOutwaitsAnOnlyVoterWhoseCopyHasAnswered` and its mutant show it. Without a roll nothing can stop that machine, which P1 now says.

**Fresh seeds.** 3,000 of `TestHardStorms` passed after the first two fixes, and 2,000 of `TestRollStormsWithACopy` after all three.
