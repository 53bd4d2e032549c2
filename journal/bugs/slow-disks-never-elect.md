# slow-disks-never-elect: with slow disks, a short pause leaves running members without a leader for a minute

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults: every member's syncs take 2.5 s, and all pause for 3 s.

**How it showed.** The slow disks alone stopped nothing. After the pause, no timestamp came for 60 s. 2 of 2 runs, and one with three members; control passed. Killing the leader instead cost 52 s, once. With syncs of 0.9, 1.2 and 1.5 s, the outage was 9, 11 and 16 s. `status` said that 0 members can vote.

**Cause.** There were four.

1. An election was allowed 400 ms for each write, so members stood again, and voided the votes, before those were stored.
2. Answers to pre-votes wait for the disk too. The best candidate asked so often meanwhile that the others used up their patience with it, and stood as well. In the simulator, three of four stood in one term.
3. A roll had 2 s to be settled, counted from before its commit. A commit of 5 s made it old too, so another took its place before any keeper was sent it. A leader was elected, and timestamps stopped at the horizon for good.
4. After a pause, a leader served only once its ceiling was ahead of the present. A ceiling is proposed 3 s ahead, so on such disks that seldom happened. No election is needed for this one.

**Fix.** Members tell how long their writes take, if that is over 400 ms. An election is given three writes of the quickest majority, and a member stands back for two. One hung disk therefore holds nobody up,
and nor does one write that hung, since the lesser of the last two counts. A roll's 2 s begin once it is committed. After a pause, the ceiling need only cover the moment of waking.

**Failed tries.** With only the first cause mended, five simulated members took 11 writes to elect a leader, and then served nothing. With the first three, the script still waited 46 s.

**Cost.** An election still takes four to six writes, and a start after a power cut about 13. So does a pause from which the members wake over 0.3 s apart, if they then take a floor. A leader whose own write takes over 3 s still loses its lease, so a group in which every disk is that slow does not serve.

**Test.** `TestSlowDisksElectWithinAFewWritesAndWithoutARecovery` and `TestALeaderOnSlowDisksServesAgainAfterAPause`, in groupsim. Only timers changed, which the Spin models leave out.

**What remains.** With syncs of 2.5 s, the election usually takes 15 s. It took 35 to 46 s in 3 runs of 10 at 0.2.0, and in 3 of 13 at 4cb1a1fb. The cause has not been traced.
