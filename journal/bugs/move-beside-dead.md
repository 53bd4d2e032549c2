# move-beside-dead: a move left a range without a majority while one node was down

**Status:** fixed.

**How it showed.** One node of a range went silent as a replica moved between two healthy nodes. The range
then took no write, against P4. The move's target had once lost power, however long ago.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The leader asked which replicas were healthy in the range as it was. Whether a replica must
abstain depends on the list of voters, though. As a learner, or as one voter of four, the target waits for
nobody. As one of three it waits until every other voter's node has attested its disk, and one was dead.

**Fix.** For each list that a step leads to, the leader sends a further quorum check that carries this list,
and needs a healthy majority of it. A replica already ignores a sender under whose list it would abstain, so
release 0.1.0 answers correctly too. The leader judges itself by the same rule. A replacement has two such
lists, the joint one and the last. Adding a learner, promoting and removing have one. A transfer and a merge
keep the list, and the replicas of a split's new ranges wait for no more than their parents. A step's
checks are now sent again every 200 ms, since a replica answers as soon as a live node has attested.

**What failed.** One check with the later list is not enough. It misses the end of a joint consensus, and
the leader itself. It also refuses to promote a learner that would abstain, so a range of five with two dead
nodes could never be repaired onto nodes that had lost power.

**Second reader.** A forged outlook can only make a node ask for attestations, which any later list
could, and those requests are bounded. The strained runs had been kept from killing a node as it starts,
which hid [killed-while-starting](killed-while-starting.md). They pass 400 fresh seeds without that
exemption.

**Cost.** One or two more small messages to each replica for a change of members. A move beside a dead node
may keep its source until that node is back or replaced.

**Tests.** `TestMoveKeepsAMajorityThoughItsTargetOnceLostPower` in `internal/lab/checks/safety`, which now
also waits for the repair, and the three tests of `internal/store/outlook_test.go`, with two mutants. The
simulator's strained runs end with a node that stays dead, and `spec/storage.pml` has `move-beside-dead`.
