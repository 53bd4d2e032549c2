# five-replicas-stop-at-two-nodes: a range with five replicas stopped when two nodes died

**Status:** fixed.

**Found by** an independent check of [the fix of the four quorums](../four-quorums.md), by a model. That fix had brought it, and no release had it.

**How it showed.** Five nodes stood in racks of 3+1+1, and one rule had five replicas. The large rack's keeper and a small rack's node were killed. No write to that range succeeded in 60 s. 3 of 4 runs.

**Cause.** The choosers asked only what three replicas outlast. For the large rack's sake they took three keepers, and three seats, and the two deaths were most of each.

**Fix.** While any rule has five replicas, seats do not shrink for a place's sake, and a cluster of one or two zones keeps four keepers, half of them in the large rack. That is the earlier placement.

**Cost.** With only two nodes outside a place, no quorum has a majority both without that place and without any two nodes. So the large rack's loss pauses the other nodes again, for about 10 s, and after either loss an
unproven log waits for an operator. `status` calls neither losable. A third node outside the place ends the conflict. Among three zones there are still three keepers, as before, and two dead ones leave only the reserve.

**Tests.** `TestFiveReplicasKeepTheirNotariesAndTheRollWithoutAnyTwoNodes` and `TestTheChoosersLearnOfARuleOfFiveReplicas`. The case that showed it then passed once on real processes.
