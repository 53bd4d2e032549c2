# leaving-leader-deadlock: a range stops for good under a leader that has been removed

**Status:** fixed.

**How it showed.** On real processes, the rule was lowered from three replicas to two, and a node was killed and
started again meanwhile. In 5 of 25 runs some of the 300 ranges were never served again, with all nodes up. Without the
kill it was 0 of 6. No data was lost. Such a range reports nothing, so balancing waits in the whole cluster.
Five voters to four does the same while one more is dead.

**Found by** a tester.

**Cause.** The leader applied the removal, and died before the others heard of the commit. They elected the voter that
was leaving. Since the fix for [leaving-voter](leaving-voter.md), that one commits only with a majority of the voters that
stay, so it needs the old leader. But that answers it only with notices of removal, for which `judgeRemoval` finds no
second source. The third voter follows the new leader and has the longer log, so nobody else is elected.

**Fix.** At a notice, such a leader hands the lead to a voter that stays and has its whole log (`handOverIfLeaving`).
The old leader answers that one. A notice is believed no more than before: a false one can only move the lead, away from a leader
that is leaving and does not serve, and never to its sender.

**What failed.** The leader could apply its removal at the notice. That freed the 8 stuck ranges on which it was tried, but lets
one node's word destroy a replica whose removal is not committed. The first handover waited for Raft to bring the successor
up to date. But Raft sends only 4 MiB beyond the understated acknowledgement, so the leader now sends the rest itself.

**Cost.** One more election. No format or protocol changed.

**Tests.** `TestARangeGoesOnThoughItsLeaderWasRemovedBeforeItsElection` and `TestAFalseNoticeDoesNotRemoveALeavingLeader` in
`internal/store`. The Spin model has neither notices nor handovers, and does not check that waiting ends.
On real processes, the tester's case passed 16 of 16 runs. Six clusters that the old programs had left with 29 stuck ranges
served all 300 once they were restarted with the fix.

**A second reading** found no fault. It used no real processes. The term, the lead and the log that the two messages are made from all change together
(`storeReady`), so each is one that the leader of that term could have sent, even if Raft has just stepped down. They leave only after the turn's batch is stored.
The append names no commit index, and its answer is understated like any other. The successor has acknowledged the whole log in this term, which is what
Raft's own transfer asks, and it too commits only with a majority of those that stay. All three scenes of the first test fail without the handover.
