# unaware-voter: a range elects nobody, because its new voter takes itself for a learner

**Status:** fixed.

**How it showed.** A voter was being replaced. The learner got its promotion and the next write, and did not
hear that the promotion was committed. The voters heard that, but not the write. Then the leader stopped, and a range of
three had no leader two minutes later. Nor had a range of five in which another voter rebooted. This was staged on
storage nodes in one process, with the leader's last messages delivered by hand.

**Found by** the second reader of [old-list-recovery](old-list-recovery.md). It is older than that fix.

**Cause.** The new voter had the longest log, so it refused its vote, and a rebooted voter withheld its own on
that ground. But it did not stand for election, since a learner does not. Only a leader could have told it.

**Fix.** A learner stores nothing that follows a change of membership until it has applied that change
(`stepEntries` in `internal/store/deferral.go`). The voters can commit the change without it.

**Cost.** Entries that reach a learner before the commit of a change are sent again, so a new voter may be one round
trip behind. A learner on release 0.1.0 still stores them, and a range that is already stuck still needs its leader back.
No format or message changed.

**Tests.** `TestAVoterThatIsUnawareOfItsPromotionBlocksNoElection` in `internal/store/unaware_test.go`, and
`TestAFifthVoterTakesNoWriteBeforeItKnowsOfItsVote` with its mutant. The simulator had not found it. The Spin model has
the rule, but only for growth to five voters (`no-learner-wait`).

**Second reader.** The rule holds, but it made a leader send the same entries without a pause:
[learner-resends](learner-resends.md). On real processes under load, ranges of one, three and five replicas grew, shrank and
moved, beside splits, paused learners and killed or rebooted leaders. Those of three and five were also repaired. Nothing
stalled, and no answer was wrong, also under TLS with three nodes of seven on 0.1.0. A range that took megabytes of writes a
second moved about as fast as on 0.1.0. The strained simulator passed 250 fresh seeds.
