# node-memory-rolled-back: a storage node that is put back with its memory elects a stale leader

**Status:** fixed. That takes format level 2, and its [notaries](../notaries.md). The argument below that no fix can reach the rest assumes that no third party
is told of each write, and notaries are. The stamp checks described here remain for level 1.

**How it showed.** In a test. Nodes 1 and 2 committed a write while node 3 was down. Node 1 stopped, and
node 2 went back to before the write, without knowing of any restart. It reached only node 3, which it
elected. Node 3 read the old value, although the coordinator, which it reaches, had node 2's later stamp.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A running node's stamp was compared with the coordinator's only in its own heartbeats. Its peers
never made that comparison for it.

**Fix.** Two nodes now make a *stamp check* (`internal/store/stampcheck.go`). Whichever reaches the coordinator
fetches both stamps, and each node compares its own with what it remembers sending. One that fails sets its
disk aside.

- A candidate counts a vote only after a check with that voter, unless all voters have voted for it, or the
  last leader has handed the range over.
- A restored node needs no election if it led, or if its peer still believes that it leads. So a node also
  checks a peer before it takes its first message after a silence of 3 s, or on a new connection. If neither
  reaches the coordinator, it ignores that peer in ranges with a dead node until one does.
- A check also fails if the coordinator has granted the node a later incarnation. If it has a stamp of that one,
  the restored process stops, and its disk is judged when it joins again.
- A leader that asks the coordinator before it answers a request compares its own stamp too.
- A heartbeat's stamp is repeated until it is accepted. Before, a node that was cut off went on raising the
  count that it believed it had sent, until the coordinator's stamp exposed it no more.

**Why no fix can reach the rest.** Let no heartbeat of node 2 be stored between the snapshot and the rollback,
and let node 1 be dead. Take a second history, in which node 2 was only paused at the moment of the snapshot,
and node 1 died without committing anything. Nodes 2 and 3 and the coordinator hold the same bytes in both.
The range must serve in the second, so it serves in the first. Heartbeats are 0.5 s apart, and a failover of
the coordinator forgets up to 2 s of them, or 16 s with 320 nodes. So this takes a snapshot that young, or a
node that has been cut off from the coordinator since the snapshot.

That argument needs a pause in which node 2's steady clock stood still, if the snapshot puts that back. Node 3 could see this, since nodes
exchange their readings. So the fix that is left to try for [members](memory-rolled-back.md) applies here too, and was not built either.

**What the checks can still miss.** These rest on timing, and were not provoked:

- Stamps are counts. A restored node that makes more synced writes before its first heartbeat than it had made
  up to its last lost one passes.
- Without an election, a restored leader is heard unchecked on a connection that has survived. That takes a
  snapshot, a write and a rollback within one silence of under 3 s.
- While neither node reaches the coordinator, a peer in doubt is heard until the third node is taken for dead.
  No client is answered then, but a restored leader could append to its peer's log.

**Second reader.** The first fix took every stamp of another incarnation for an earlier one. So a snapshot from
before a restart of the node, as for an upgrade, passed every check. On real processes, with a stopped process
as the snapshot, hundreds of acknowledged writes were lost. The check now fails at a later incarnation, and the
same run loses nothing. No honest node stopped or set its disk aside in 34 rounds of restores, failovers, lost
answers, pauses and restarts, under TLS and load, beside a dead node and one of release 0.1.0. With 6,000
replicas on each of 3 nodes, a dead node's ranges had leaders after 2.6 s, and after 2.7 s in 0.1.0. While the
coordinator was away too, they went on campaigning, for 14% of a core. A silence among all nodes makes every
pair check at once, with two calls to the coordinator each way. With 48 nodes on 3 cores, 32 then had a
heartbeat time out, where none did in 0.1.0, and the ranges were back after 12.4 s against 11.4 s. With 320
nodes that is 200,000 calls, which was not tried. A node now has only four checks at the coordinator at a time
(`TestANodeFetchesOnlyAFewStampsAtOnce`), and the rest wait or are in doubt. That was not measured again.
A further reader found that one peer could fill that line, so each now has one place in it
(`TestOnePeersQuestionsDoNotCrowdOutOtherStampChecks`). The next reader found no way round that by reading. But a check that had
waited in line still called a coordinator that was by then known to be out of reach, and so had less time to ask its peer. It now looks
again (`TestAStampCheckThatHasWaitedNoticesThatTheNodeIsCutOff`). That was staged on storage nodes in one process,
and its reader found no fault in it.

Another reader found no fault in the check of later incarnations. In a rerun, the restored process stopped, its disk
was set aside, and no write was lost.

**What failed.** These were considered, and not built. A step of the wall clock comes only when NTP gets
round to it, which is after the vote, and a pause causes the same step. Treating either as a restart would stop
every range beside a dead node after a pause. A VM's generation ID would part the two histories, but only on
hypervisors that have one. Refusing every connection that cannot be checked would stop whole ranges in a short
outage of the coordinator.

**Cost.** A range with a dead node elects no leader while neither the candidate nor its voter reaches the
coordinator. It served nothing then in any case, but is now back an election later. Otherwise such an election
takes one more connection and one round trip to the coordinator for each pair of nodes. Without the
coordinator, a range whose nodes are all up needs all their votes, and so may take more than one try. The
first message after a break waits for a check, for at most 1 s. No check is made under PD, which has no
stamps, or with a node of release 0.1.0. No stored format changes. The Spin model is unchanged: it has no
rollback of memory, and a check only delays or drops messages, which it allows.

**Tests.** They are in `internal/store/memory_restored_test.go`, and imitate the restored memory: the node
starts on its old disk and is made to forget that start, or the coordinator is given a later stamp.
`TestANodeThatIsPutBackWithItsMemoryElectsNoStaleLeader` is the first case, and
`TestEachStampCheckIsMissedWhenRemoved` has a mutant for each safeguard.
`TestARollbackOfMemoryThatOnlyADeadNodeCouldExposeLosesNoWrite` in `internal/store/notaries_test.go` failed before, and fails without marks.
`TestAnOldDiskAmongTheSurvivorsOfAPowerCutGivesNoOldValue` puts a machine back on real processes.
