# leaving-voter: a write beside a removal is lost with two bad disks of four

**Status:** fixed.

**How it showed.** A range went from five voters to four, while two followers heard nothing. The leader, one
follower and the voter that was leaving committed the removal and a write. That voter destroyed its replica.
Then the leader's disk was lost and the follower's put back, and no disk had the acknowledged write. Two of
four are fewer than a majority, so this broke P4. From three voters to two, a write was left on one disk.

The step from four voters to three, and so an ordinary move, was safe: three of four have each entry, and
two of those stay. A joint consensus counts both lists.

**Found by** a reading of the fix for [withheld-vote](withheld-vote.md), as a [lead](../leads.md#leads-that-may-hang).

**Cause.** Raft counts a voter until its removal is applied. The check before a step covers only what was
committed when the command arrived.

**Fix.** A removal from an odd number of voters, and all after it, is committed only once a majority of the
voters that stay has it. The leader understates the acknowledgements that it gives to Raft
(`internal/store/shrink.go`). While that majority is missing, the range is not reported as served, and
`range recover` finds it stranded.

**What failed.** To keep the leaving voter from being elected would have been simpler. But others may withhold
their votes from every shorter log than its own, and the range would then elect nobody.

**Cost.** The removal waits for the majority that the range needs right after it. If the voter that is
leaving has been elected meanwhile, it takes a heartbeat longer. A leader of 0.1.0 still has the bug. No
format or protocol changed.

**Tests.** In `internal/store/shrink_test.go`, `TestAWriteBesideARemovalSurvivesTwoBadDisks`,
`TestALeavingVoterDoesNotMakeUpAMajority` and `TestARemovalThatCannotBeCommittedCanBeRecovered`, with two
mutants. The Spin model has the scene `shrink`. The loss was not staged on real processes.

**Second reader.** No stall was found. The simulator passed 200 fresh seeds, and 200 under strain. It passed
250 more without damage to disks, with a planner that removed voters down to one. Of those, 118 showed such a
removal waiting, and one a leader that was leaving. On real processes under load, the rule went round 5, 3, 1,
3 and 2 replicas 18 times, with a kill or a pause at each change. Half of that was beside nodes of 0.1.0.
Every change ended, and no write was lost. Another such run ended early, when a node that had been paused
was found to have exited without a message. The code allows that only on a signal, and it did not happen again.
Then a disk was lost while 132 ranges went from three voters to two. `range recover` rebuilt the 64 that had
lost their majority, and the 6 whose removal had not been reported. The two bad disks were not staged.
