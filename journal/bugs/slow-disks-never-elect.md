# slow-disks-never-elect: with slow disks, a short pause leaves running members without a leader for a minute

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults: every member's syncs take 2.5 s, and all pause for 3 s.

**How it showed.** The slow disks alone stopped nothing. After the pause, no timestamp came for 60 s. 2 of 2 runs, and one with three members; control passed. Killing the leader instead cost 52 s, once. With syncs of 0.9, 1.2 and 1.5 s, the outage was 9, 11 and 16 s. `status` said that 0 members can vote.

**Cause.** `awaitElection` (internal/consensus/leadership/election.go) allows each write at most `slowWrite`, 400 ms. Its backoff starts at 8 ms and ends at 1 s (`maxDoublings`). So members stand again within 3.4 s, while a candidate's and a voter's writes take 5 s. Only read.

**A fix, not yet tried.** Allow for the measured write time, and let the backoff grow until an election fits. Sending votes before they are synced is unsafe. One hung disk must not slow a healthy majority's election. `hungWrite` is another fixed limit.

**Test.** `TestSlowDisksNeverElect`, which is marked as expected to fail.
