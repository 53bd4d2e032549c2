# Reading the new protocols as an attacker

A reader who wrote none of the code looked for wrong answers, lost writes, and ways for one
certificate to stop the cluster. No way to repeat a timestamp was found, but one `store` certificate
could still overwrite replicas of other ranges, stop honest nodes at every start, and move a
recovery ten years ahead. Each finding in the first table was reproduced by a test, which failed
before its fix.

## What reproduced

| finding | the fix | test |
|---|---|---|
| A replica committed a split whose new range had another range's ID. Both honest nodes overwrote that range's replica. | The split halts the replica that would apply it. | `TestLyingReplicaHarmsOnlyItsOwnRange` |
| It committed an unknown command, or a merge with no freeze. The honest nodes stopped, and one message advised an empty directory. | Under TLS only that replica halts (`store/halt.go`). | the same |
| It sent a commit beyond the log, or entries with a gap. Raft panicked. | Entries are checked first, and a panic halts one replica. | the same |
| It described a neighbouring range falsely in a merge, and that range froze. It could then have absorbed its data. | A source compares its keys and replicas too. | `TestRangeIsNotFrozenForAMergeThatDescribesItFalsely` |
| It named a huge fence in an offer to merge. The honest node stored it, and would have refused every coordinator for good. | A node takes fences only from the coordinator. | `TestPeerCannotRaiseANodesFence` |
| It planted a replica of any keys. Only a first copy was checked, and only by its first key. | Every key that a copy brings must be routed to its sender. | `TestCopyCannotReachBeyondTheSendersKeys` |
| One certificate answered `recover` at nine ports, and its clocks moved time ten years. At two ports it backed its own write, 300 days ahead. Alone it moved time 50 minutes, or took half of the IDs. | A certificate has one clock. Under TLS, a write over a minute ahead stops the command, however many nodes have it. | `TestOneStoreCertificateCannotMoveARecovery` |
| A gateway's unread answers grew a storage node past 2.5 GB, where the test kills it. | See below. | `TestUnreadAnswersDoNotFillAStorageNode` |
| A stale clone stopped a node that was cut off from the coordinator. | The clone calls the listed address itself. | `TestNodeThatIsCutOffFromTheCoordinatorIsNotStoppedByAStaleClone` |
| A range's leader that woke from a pause would report an epoch from before a split, because it excuses its peers' silence. | It now reports only if a majority has answered its pings in the last 3 s. | `TestLeaderThatWakesDeposedReportsNothing` |

One more was plain from a test's own table. A process that was restored with its memory was no
longer exposed by a peer, though the documents said so. A node's
[stamps](../storage-node-incarnations.md#the-choices), which are its counts of writes, are now
signed for each recipient, so they cannot be replayed, and are proof again.

The limit of 3 s left a hole. If every member in reach had lost a route, a leader that was deposed
within that time could still report an older epoch. A coordinator that may have lost routes now
demands a quorum check of each range (`store/recheck.go`), and one that has them all pays nothing.
After a recovery, each range therefore reports in full where a digest used to do. That cost was not
measured. Checking before every digest was rejected, because each change of leader would pay for it.

## Why nodes that agree prove nothing to a recovery

The earlier rule believed a write that two nodes had. But a lying leader can store any timestamp on
its honest followers, so counting certificates would not have been enough. Refusing is always safe.
An honest write is over a minute ahead only if the clocks are too far behind for P1 anyway.

## Memory, with wrong guesses

The figures are the growth of a node's peak memory, on a busy machine, for 16,000 unread answers.
Each row includes those above it, except where it says otherwise.

| change | 33 KiB answers, MB | 250 KiB answers, MB | 7 MiB answers, MB |
|---|---|---|---|
| none | not run | over 2,500 | over 2,500 |
| 32 replies are built at once | 1,664 | over 2,500 | over 2,500 |
| grpc-go's pool has every power of two | 1,409 | 2,197 | over 2,500 |
| 16 for each identity instead, and limits of 256 and 384 MiB instead of 512 and 640 | 1,263 | 1,352 | over 2,500 |
| large replies queue apart, and a closed connection's reads stop | 1,379 and 1,439 | 2,035 and 2,013 | 2,213 and over 2,500 |
| the collector is paced as in a member | 898 and 923 | 1,049 and 1,212 | 1,243 and 1,311 |

The first guess was that the limits were too high. The collector's trace showed that most of the
peak was garbage, made at gigabytes a second by reads that were never charged. The growth is now
bounded in this test, but it is still three times the limit on unread answers.

The test later failed at 2,518 MB, and again in three of four runs. Our first guess was the
collector's pacing, and a change to that did not help. A trace showed up to 1 GB being allocated
during one collection: each read's first try copied the 7 MiB value, only to find it too large.
Without that copy, three runs grew by 994 to 1,066 MB.

## What was left after the first reading

The first three have since been answered, and the second reading below covers those answers. These
were found by reading, and none had a test. Most are stated in [the threat
model](../../docs/threat-model.md) or [the promises](../../docs/promises.md).

- A stolen relay certificate can give gateways false timestamps. One from the future makes a gateway
  refuse every true one until it restarts. Closing that needs grants that the members sign, which
  the main job would pay for.
- A `store` certificate can hold up `recover`, by saying that the old group is alive. Not believing
  it would risk two groups.
- After a restore it can register the ID of a node that is newer than the backup, if it is first.
- It can plant a replica while the coordinator gives no routes, and it is heard by a replica that
  has long had no leader and has lost a peer. Both exceptions keep honest ranges from being stuck.
- A split that reuses the ID of a range which a node does not hold keeps that range off that node.
- A stale clone still stops a node that neither it nor the coordinator can reach, if it reaches that
  node's peers. The node serves again once it reaches the coordinator.
- The list of undetectable faults claimed that no process could tell. A storage node or a gateway
  that has seen a later fence or timestamp can. The members cannot act on that, or one certificate
  could stop them, and the list now says so.

## What did not hold up

These were followed through the code, and not run.

- *A candidate that asks for votes before its own is stored, and a first ceiling that is proposed
  before the term's empty entry is applied.* Both were safe as proposed.
- *A stale log that chooses whom a regrouping asks.* Its voters, its learners and every `--peers`
  can only add to the members that are needed.
- *A leader that only its peers cannot hear, and that goes on reporting.* Its successor's heartbeats
  depose it.
- *A false route that an honest node backs, from a planted replica.* The true route's own replicas
  must give way, and a live leader reports as soon as it is asked.
- *A relay or gateway that speaks in another's name through a member.* Only a member's word for a
  caller is believed, and storage nodes accept only members as their coordinator.

The reading covered `leadership`, `recovery`, `incarnation`, most of `store`, and `placement`'s
rules for nodes and routes. It did not cover the frontends, the planner, or the wording
of `status`.

## The second reading

Another reader who wrote none of the code then attacked `meridian range recover`, the proofs of
relayed answers, `--ignore-store`, the failure detector, the stock clients' request path and the
repair throttle. Every finding that reproduced was in `range recover` or in a fix of it.

### What reproduced

| finding | the fix | test |
|---|---|---|
| A restore from before a rebuild took the lost nodes back. A read returned the value from before an acknowledged write. | The survivors remember which nodes were given up, and a restore takes those bans over. | `TestARestoreDoesNotBringBackTheNodesThatARebuildGaveUp` |
| That fix believed a lone certificate. A thief that answered a restore while the honest nodes were off had all of them given up for good. | A ban needs two certificates, or `--given-up`. | `TestTheOnlyStoreThatAnswersARestoreCannotHaveTheOthersGivenUp` |
| A range shed its only survivor, the report was lost, and the rest were cut off together. Two groups each acknowledged a key's first write. | Such keys need `--accept-total-loss`. | `TestARouteThatMissedARemovalDoesNotMakeASecondGroup` |
| The same happened with no route, after a restore. | the same | `TestAReplicaThatWasLeftBehindDoesNotBecomeASecondGroup` |
| One node listed 10,000 overlapping replicas, and a dry run allocated 2.3 GB in the leader. | Such a list is refused. | `TestOneSurveyCannotFillTheCoordinatorsMemory` |
| A node held the command up for ever, and was not named. | It is named. | `TestANodeThatHoldsUpARebuildIsNamed` |

Two more reproduced, once each, and were not fixed at the time. Both concern the serving lease,
which [a ban check](../range-recover.md) has since replaced. That ends the first, and makes the
second begin at once.

- Two nodes were paused with their clocks stopped, and woke cut off from the coordinator. They
  acknowledged a raw write after the rebuilt range had. They cannot tell that from a partition that
  has just begun, so safety now rests on the operator's word that the machines are off.
- With one node dead and the other two cut off from the members alone, a range took writes at 35 s
  and refused them at 40 s. That outage is new, and is the price of keeping the lease.

### What did not reproduce

| attack | outcome |
|---|---|
| Four runs of `range recover` at once, on 200 ranges under writes | All four finished, and no acknowledged write was lost. |
| Two of six nodes killed amid moves, merges and splits, in 24 runs. In 18 the disks were slow, in 8 a survivor had been down, and in 8 the power was cut too. Few splits got through. | Every key was served again, and none outside the listed spans lost a write. |
| Six more such runs once moves within a rack used joint consensus, and three in which a whole rack died amid those moves | The same, and the dead rack needed no rebuild. After one power cut, 3 of 15 spans asked for `--accept-total-loss`, though no checked key had lost a write. We did not find out why. |
| Two nodes paused with running clocks, and woken with a write waiting | The write was not acknowledged. |
| One gateway floods a relay with claims, at round trips to the members of 4 and 20 ms | An honest gateway's p50 was 35 and 44 ms, against 30 and 38 ms under the same flood without claims. The machine was busy. |

These were followed through the code, and not run.

- *A forged, replayed or downgraded proof.* A tag covers the nonce, the count, the offset and the
  whole statement, and the key covers the generation. Only a certificate's role exempts a frontend,
  and an unverified answer to a batch that is already answered changes no timestamp.
- *A way to the secret.* Only the calls that an admin or a member may make return it.
- *An answer on the wrong stream.* A stream lends one request at a time, keeps it in its inbox, and
  is checked again under the connection's lock before the write.
- *A wrong answer from the failure detector.* It only starts elections, and no answer rests on one.
- *A latency that overflows in the throttle.* The range map refuses absurd figures first.

One data race was plain from reading: a relay's first announcement called `Link.Check` beside the
goroutine that owns it. It is fixed, and has no test.

### What is left

These were found by reading, and none has a test.

- Bans carry over only if a node that has them answers the restore. Otherwise the lost machines
  must stay off.
- One `store` certificate can steer the cluster's throttle. A node's part in the mean latency is now
  bounded by the median, but a thief can register enough nodes to set that.
- A rebuild deletes a sealed replica whose keys another node has just reported as served. If that
  range needed this replica for its majority, it would stop. The replica would have to be behind a
  split, and yet have counted as following within the last few seconds.
- A gateway that can reach only a thief gets no timestamps.

## The third reading

A reader who wrote none of the code went through what was added for 0.1.0: the ban check, the
clearing of expired primary locks, `Client.Timestamps`, the client's errors about TLS, format levels,
the writes of PD's tools, a storage node's `/readyz`, and the rewrite that unpacked statements. The
reading was short, and put no load on a cluster. It found no wrong answer and no lost write.

### What reproduced

| finding | the fix | test |
|---|---|---|
| The pause between a node's ban checks at the coordinator counted removed nodes, which are listed for ever. With 19,997 of them, each read of a range with a dead node took 1 s. | Only nodes that are not gone count. | `TestRemovedNodesDoNotSlowARangeWithADeadNode` |

### What was ruled out by reading

- *A stale, replayed or forged answer to a probe.* It counts only for the node that sent it, and only
  with a serial number that this process drew after the request arrived.
- *A change of replicas during a ban check.* The check uses the range as it was when the answer was
  made. A group that sheds its survivor has as many lost replicas as its rule asks for, and so needs
  `--accept-total-loss`.
- *Rolling back a committed or live transaction.* The node proposes an ordinary `CheckTxnStatus`,
  with a time that the oracle has reached. It is judged again at apply, does nothing if the lock is
  gone, and never meets a lock of an asynchronous commit.
- *Overlapping runs of timestamps.* A batch never exceeds `MaxCount`, a withdrawn request only
  leaves part of it unused, and a relay's proof covers the count.
- *A false error about TLS from a busy member.* A full port closes the connection without a word.
- *A member stopped by a stranger's format level.* Messages of another cluster or generation are
  turned away before their format is looked at.
- *A way round the rights, by PD's paths.* Every write needs the role `admin`, passes the same check
  of its origin, and calls the function that makes the leader's safety checks.
- *A change of meaning in the unpacking.* A script listed the old multiple assignments in which a
  later part names an earlier target, and the `else if` headers that assigned. Each kept its order.
  A comparison of all exported fields' JSON keys found no renamed one in what members and storage
  nodes store or send to each other.

### What is left

These were found by reading, and none has a test.

- The 2,000 nodes that one `store` certificate may register still add 100 ms to that pause, until
  they are removed. One of them can also lower the cluster version that TiKV is told.
- The cost to timestamps of 20,000 ban checks a second at the coordinator has not been measured.
- A storage node's `/readyz` does not show that its logs have caught up, since the leader that a
  replica knows may be the one on its disk. One halted replica makes the node unready, and so holds
  up a rollout. A thief that shares a range with the node can cause that.

## The fourth reading

A new reader examined four late fixes that touch safety: the sweep of a replica with no partner left
(7e2a520), regrouping (c22380f), the refusal of a recovery (8bb397e) and the rollback marker
(c488bb3). The reading was short, and put no load on a cluster.

### What the fourth reading reproduced

| finding | the fix | test |
|---|---|---|
| The sweep destroyed a replica, which may be a last copy, once two nodes confirmed a route. One `store` certificate can register both. | Under TLS it counts certificates, and ignores a node that is bound to none (2ac79f5). | `TestMergedReplicaWithNoPartnerLeftIsSweptOnItsSuccessorsWord`, `TestASuccessorIsNotConfirmedOnOneCertificatesWord` |

The tests plant the route and the certificates' names. The steps before that were only read: a thief
claims keys that have no route, as after a restore, and the range's two lost nodes then seem empty
and are removed.

### What the fourth reading ruled out

These rest on reading, unless a run is named.

- *A stale route, a restore or an old disk making the sweep destroy needed data.* Honest nodes
  confirm only bounds and a version that they have applied, and later versions must cover every key
  that the replica could have.
- *The sweep racing `meridian range recover`.* A sealed replica goes only once other ranges have all
  its keys, and the command would then delete it too.
- *An old disk voting through `Log.Resumed`.* It applies only to an unverified disk, and the next
  write has no voter ID or a new one, which the old marker cannot verify. `spec/marker.pml` has the
  same rule, and its four checks gave their expected verdicts.
- *Two leaders through `canWin`.* It decides only when members are asked to resign, which is always
  safe.
- *Two foundings through the looser comparison of `--peers`.* A founding still needs every listed
  member, and a voter ID accepts one proposal.
- *A recovery beside a majority that can serve.* The verified member with the latest log counts all
  the others. The recovery's choice of log and its promises are unchanged.

### What the fourth reading leaves

- Two stolen `store` certificates can still have that last copy deleted, which was not so before
  7e2a520. The threat model now says so. Setting the replica's data aside would close this.
- A successor whose other replicas all share one certificate, which is not the asking node's, can
  no longer be confirmed. The old replica then stays, as it did before 7e2a520.
- `spec/` has no model of the sweep, of `canWin`, of the comparison of `--peers` or of `checkDead`.
  Only tests and the simulators cover them.
