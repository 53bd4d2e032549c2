# fifth-voter: an old disk does not ask a learner that has become the fifth voter

**Status:** fixed.

**How it showed.** A range grew from four voters to five. The leader, one follower and the new voter acknowledged a write,
before the other two had heard that the promotion was committed. The leader's disk was lost, and the follower's was put
back. It helped those two to elect a leader, and a read returned the value before. Two bad disks of five are within P4.
This was staged on storage nodes in one process, with a coordinator that kept no stamps, and with the promotion and its
acknowledgements delivered by hand.

**Found by** reading, as a [lead](../leads.md#leads-from-the-readers-of-the-fixes) of [old-list-recovery](old-list-recovery.md).

**Cause.** Log recovery asked no learner, and every list that the old disk saw had the new voter as one.

**Fix.** It also asks the learners beside four voters, in its own list or in a later one. One that knows that it votes names
its whole log, and can be elected. Any other names only what it knows to be committed. That is enough, because it then holds
nothing beyond its promotion ([unaware-voter](unaware-voter.md)).

**What failed.** To require a learner's whole log leaves the range without a leader (`learner-names-its-log` in the model).

**Cost.** One more answer is awaited, from a node that already had to attest the disk. A learner on release 0.1.0 answers
rightly, but may hold a write without knowing that it votes. No format or message changed.

**Tests.** The three in `internal/store/fifthvoter_test.go`, and two mutants. In the Spin model, `growth` holds, and
`fifth-voter` and `no-learner-wait` fail. The simulator had not found it.

**Second reader.** Nothing was found by reading. A learner's promotion reaches its disk no later than the entries after it,
so a crash does not break the rule. The simulator passed 200 fresh seeds with five voters. Ranges grew to five on real
processes, also after a reboot, but the two bad disks were not staged there.
