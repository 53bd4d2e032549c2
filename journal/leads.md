# Suspected holes, and what became of each

The review of 0.1.0 left suspicions of lost data or wrong answers that had no test. We tried to reproduce
them, worst first. What became of each is below. [The outcomes](outcomes.md#leads) have later news of many.

**The advice after a mistaken `init`,** and **a boot directory on a disk,** were fixed earlier:
[foreign-cluster-advice](bugs/foreign-cluster-advice.md) and [boot-dir-on-disk](bugs/boot-dir-on-disk.md).

**A lost node that is taken back stays gone for its running peers.** Reproduced as a stale read, with a fake
coordinator, and fixed: [lost-node-returned](bugs/lost-node-returned.md).

**An empty node at a witness's address ends the wait.** Reproduced as a stale read, on real processes, and
fixed: [unmounted-witness](bugs/unmounted-witness.md).

**A storage node that is restored with its memory elects a lagging peer.** Reproduced as a stale read, with
the restored memory imitated. It is fixed where the coordinator has a later stamp:
[node-memory-rolled-back](bugs/node-memory-rolled-back.md).

**A rebuild takes the worse side of a merge, or deletes a sealed replica that is needed.** Both were mended
with [rebuild-old-route](bugs/rebuild-old-route.md). We read the plan again, and its tests of both cases
pass. Neither has been staged on real processes.

**Going back to a disk whose node was removed sets it aside.** It does, as documented. On real processes we
did that on two of a range's three machines at once. The range stopped, gave no wrong answer, and served its
last write once the stand-ins' directories were back. Nothing was changed.

**Old copies of nodes that are started by mistake join as real nodes.** This was only read. Such a copy is
exposed, logs a warning, and joins empty under a new ID, as every old disk does. Its new replicas are then
as good as any. To switch two such nodes off stops ranges, as with any two nodes, and loses nothing while
their disks are kept. Drain them first. `status` still does not point them out.

**A thief's timestamp makes `recover` blame an honest node.** Reproduced on real processes, with `restore`,
and through a range's log, so a check of copies alone would not help. The refusal is mended where the node
could ask the oracle afterwards, and is otherwise open: [planted-write](bugs/planted-write.md). Planted IDs were only read. They cause no refusal: an absurd
one is left out with a caveat, and any other raises the floor.

**Two `store` certificates can have a last copy deleted.** This was only read, and holds by design: the sweep
believes two certificates. [The threat model](../docs/threat-model.md#what-is-not-defended) covers one stolen
certificate, and lists this case.

**The secret for proofs outlasts a member's revocation.** Reproduced on real processes as a repeated timestamp. The
thief needs a relay's certificate too. It is fixed: [stolen-secret](bugs/stolen-secret.md).

**A restore forgets later revocations.** Reproduced on real processes, for members but not for storage nodes.
`recover` from a stale member had the same hole. Both are fixed: [restore-revocations](bugs/restore-revocations.md).

**An open connection outlasts its certificate's expiry.** Reproduced on real processes, in both directions, and
fixed: [expired-connection](bugs/expired-connection.md).

**The Router gets no list of revocations.** Reproduced as a false route from a revoked member, and fixed:
[revoked-router](bugs/revoked-router.md).

**A gateway with TLS opens a connection to each relay about every 22 s.** Measured as a tenth of a core for 1,000
gateways, and fixed: [relay-handshakes](bugs/relay-handshakes.md).

**The readers of the fixes left more leads,** and all proved true. Each is fixed, in the entry of the bug that it belongs to:
[outgrown-peers](bugs/outgrown-peers.md) for groups of two or four, [unmounted-newcomer](bugs/unmounted-newcomer.md) for a node
that has moved, [removal-no-election](bugs/removal-no-election.md) for a repeated `member remove`,
[suspended-range](bugs/suspended-range.md) for the lease just after a restore, and
[restore-lead-adds-up](bugs/restore-lead-adds-up.md). Clocks that are 50 s behind can still stop `restore` under TLS, as the guide now says.

## Leads that may hang

We held these against two rules. A copy that makes progress is never given up. And no work that grows with a
range's keys is done in one turn of the loop, in one batch, or without a way to cancel it. All were staged on
storage nodes in one process, or on their database alone.

**With five replicas, a vote is withheld for good if a removed voter had the longest log.** Reproduced, and
fixed: [withheld-vote](bugs/withheld-vote.md).

**Each resend of a split starts another walk of the range.** Reproduced, and fixed:
[repeated-split](bugs/repeated-split.md). The walk could not be cancelled either.

**`committedAt` walks all versions of a hot key in the loop.** Reproduced, and fixed:
[hot-key-outcome](bugs/hot-key-outcome.md).

**Copies to lagging voters are outside every budget, so a rack that returns can start an avalanche.** They now get
[a share of the planner's budgets](bugs/catch-ups-escape-bytes-in-flight.md). By reading, each node still takes at most eight
at a time, and 100 MB/s in all. For a rack of 20 nodes that is 2 GB/s, repairs included, which is the default budget
of a rack. No whole rack was staged. What could feed on itself is that
voters which only waited for their turn were reported as down, and so replaced. That report was reproduced, and is
fixed: [queued-voter](bugs/queued-voter.md).

**A false follower slows the others' reads of kept logs.** Reproduced, and fixed:
[kept-log-hog](bugs/kept-log-hog.md).

**A voter that leaves can help to commit an entry, and then destroy it.** Reproduced as a lost write, from five
voters to four, and fixed: [leaving-voter](bugs/leaving-voter.md). The step from four to three was safe.

**`valueAt` and `lastWrite` pass over a key's versions of type Lock.** Reproduced, and fixed:
[lock-versions](bugs/lock-versions.md).

The next three were staged in the placement simulator, or with fake nodes.

**A replica's down time stops at 18.2 hours.** Reproduced, and fixed: [long-repair-wait](bugs/long-repair-wait.md).

**`range recover` sends every node the whole list of suspect spans.** Reproduced at a small size, and fixed:
[wide-survey](bugs/wide-survey.md).

**Three stand-ins among five nodes wait for each other.** They do, with five replicas, and must. `status` now
names the way out: [stand-ins-wait](bugs/stand-ins-wait.md).

**With a storage node's link capped at 100 kbit/s, a range that it led was not served for 50 s.** It recurred on real
processes, but the client asked for more than the link can carry. It read values of 8 kB, up to six at once, gave up
after 1 s and asked again, while the link carries 12.5 kB a second. With values of 50 bytes and the same cap, two passes
over all 400 keys took 15 s each. So nothing hangs, and nothing was changed. But a leader whose link is slow keeps its
ranges, and `status` calls the cluster healthy. P8 covers slow links of members and relays only.

## Leads about hangs and stalls

**A handover of over 0.6 s is called an outage.** It is, and rightly. With 300 ms for every write, four handovers
each left `status` saying that no member leads, and each time a stock client was refused too. But the command
claimed that nothing had changed, which is fixed: [slow-handover](bugs/slow-handover.md).

**Stock clients see errors in a restart.** Through twelve restarts of members, none of 30,914 calls for a timestamp
failed, and 108 of 26,525 lookups of a route did. Those clients made only lookups. Such a client hears of a new leader
only from an error, or at its own next refresh, and does not repeat a failed lookup. A stopping member cannot
tell it, so this was not changed. The guides now say whom their promise covers.

**The stalls on starved machines.** Four scenarios of the check shared three cores with the simulator, so that a
command took 2 s to run.

- `recover-five` and `membership` passed. We did not time a removed member's exit.
- `reboots` failed. Members resumed after up to 2.6 s. One storage node's process took 6.5 s to come up, and some
  range took no write until the next node had rebooted too, after 15.6 s. With those cores to itself, the same seed
  passed, and such a process was up in 0.4 s. That points to the load, and does not rule out another cause.
- The stall of 108 s did not recur. Five members and two relays on one core, under duplicated and reordered packets,
  kept timestamps waiting for at most 1.6 s.

**Routes stall far longer than timestamps on a starved group.** Reproduced, and fixed:
[lookups-feed-overload](bugs/lookups-feed-overload.md). In one run before that fix was complete, timestamps too were still
waiting after 70 s. The frontends' probes may have caused that, and the stall of 108 s, but this was not shown.

**Five members under TLS once had gaps of 4 to 7 s in their timestamps, where 8581d2a had about 2 s.** Packets were delayed, doubled and lost, by a program
that was itself overloaded. It did not recur on the lab's network, with every packet delayed by 5 to 35 ms and a fifth of them doubled, for 40 s. The first run's
settings are not known, and these runs shared three busy cores. The figures are the longest stall of each run, in seconds.

| loss | 8581d2a | release 0.1.1 | f2a6cc6f |
|---|---|---|---|
| 10% | 0.86 | 1.19 | 0.83 |
| 10% | 1.40 | 1.00 | 1.51 |
| 25% | 1.76 | 1.64 | 1.97 |
| 25% | 1.58 | 1.57 | 1.73 |

## Leads from the readers of the fixes

The first two were reproduced on storage nodes in one process, and are fixed.

- [Log recovery](bugs/old-list-recovery.md) asks no learner. If a range grows from four voters to five, and no survivor but the new
  voter knows that the change was committed, then a lost disk and an old one could lose a write made just after it. To ask learners
  would withhold votes for good, over entries that were never committed. **It did lose the write:** [fifth-voter](bugs/fifth-voter.md).
  The rule that makes it safe to ask a learner also ends [unaware-voter](bugs/unaware-voter.md), which was found on the way.
- The answer of a voter from a later list does not raise the replica's term, so it could vote again in a term in which that voter
  was a candidate. That needs the old disk's first vote to be still under way. **It happened without that,** when the
  candidate was the lost node: [later-voters-term](bugs/later-voters-term.md).

Three leads from [false-lock](bugs/false-lock.md) were tried on real processes, with five storage nodes.

- A thief's `EpochNotMatch` **does** plant false routes in `client-go`: [planted-route](bugs/planted-route.md).
- Transfers stalled while a storage node was frozen. That is not the fix's doing. With a node frozen for 40 s, 16 workers stalled for
  13 s under TLS, and for 12 s without it, where no lock is checked. With a deadline of 1 s on each transfer, they never stalled, either
  way. So every worker soon waits for a request to the frozen node, until `client-go` gives that up.
- A connection for each question used up no ports under TLS. With only 100 local ports and no reuse, about 100 contended transfers a second
  ran for 25 s without an error, and 33 sockets were in `TIME_WAIT`. A higher rate was not reached. Without TLS, closed connections do
  stay in that state, and questions are now [frequent there too](bugs/stock-old-timestamp.md). So a connection is now kept for 10 s
  (`TestFrequentQuestionsUseUpNoPorts`).

Six more were reproduced, and are fixed.

- `--accept-total-loss` covered every span, and not only those of the confirmed plan: [consent-beyond-plan](bugs/consent-beyond-plan.md).
- After a pause of all members, followers whose disks stalled let old timestamps out: [late-election-old-time](bugs/late-election-old-time.md).
- A write beside the promotion of a fourth voter could be on only two disks: [fourth-voter](bugs/fourth-voter.md).
- A stamp check that had waited in line did not notice that its node was cut off: [node-memory-rolled-back](bugs/node-memory-rolled-back.md).
- Two runs of `cert issue` could leave a key and a certificate that did not match: [cert-issue-race](bugs/cert-issue-race.md).
- After a restore, a node at the former address of a node of release 0.1.0 sent no heartbeat: [restore-old-address](bugs/restore-old-address.md).

A new storage node that started while only a revoked member answered **did** take another cluster's ID from it:
[new-node-joins-thief](bugs/new-node-joins-thief.md).

## Leads from the latest testers

None of these lost data or gave a wrong answer.

- A storage node whose start meets an I/O error can end in a panic, sometimes before it has printed that error: 5 of 70 failed
  starts. Pebble's `Open` frees its caches when it fails, but leaves a compaction running. The next start worked each time.
  It is open: [failed-open-panic](bugs/failed-open-panic.md).
- `ScanRegions` with no limit could exceed the 64 MiB that a member forwarded. That is fixed: [forwarded-scan](bugs/forwarded-scan.md).
- etcd's client may adopt another cluster's members at an address that has been reused. It is real, and open: [stock-reused-address](bugs/stock-reused-address.md).
- With two of four replicas lost, `status` called the keys unknown, and not unavailable, for over 2 minutes. That is meant. A route
  does not show a joint consensus, in which two of four voters can be enough, so the coordinator cannot know ([status](status.md)).
- Without a leader, `recover` once chose a running member that had never been added, and refused. That is fixed: [recover-at-stranger](bugs/recover-at-stranger.md).
- In the simulator, with syncs of 400 ms at every member, 1 to 3 seconds in 8 pass with no timestamp. With 900 ms, some groups of five
  did not serve within 20 s of a pause.
- With TLS, a crowd of gateways starts two to three times as slowly as with 0.1.0. At 2,000 on three cores, many timed out.
- In the check's scenario `long-outage`, a node hangs for the first 20 s of an outage of the coordinator. Its ranges then serve direct
  writes again, but `rawkv` waits for the coordinator, as it does with 0.1.0. It has probably dropped its routes. That was not shown.

A drained node that had retired could not be started to give its peers' stamps. After a `restore`, that **did** let old data be served,
with only one disk put back. It is fixed: [retired-witness](bugs/retired-witness.md).

In one run of `long-outage` on crowded cores, a range whose leader had hung took 18 s to serve again, where the check allows 10 s. Other ranges on the
same nodes served. That is fixed: [outage-election](bugs/outage-election.md).

## Leads that nobody had time for

None of these has a test, and none was seen to lose data or give a wrong answer.

- Under TLS on starved cores, a `Router`'s lookup through a relay took about 2 s. It probably tries each member first.
- In one torture run with clock faults (seed 2719194187), status calls to the members timed out for a minute before any fault. Its three cores
  were shared with three other clusters. On idle cores the same seed passed. Starvation is likely, and was not shown.
- A rotation of the authority among processes of both releases missed three windows of 1 s for service, on saturated cores. It was not repeated.
- One run of the raw tests of `internal/lab/checks/safety` failed, and its message was lost. The log points to
  `TestASplitAtARawKeyPartsTheKeysAroundIt`, which then passed over 500 crowded runs. The whole set passed eight more.
- Amid splits and transfers, but with no fault, 32 of 4,330 raw `BatchPut` calls ended with an unknown outcome. So did a `BatchDelete` of 30,000 keys,
  five times running, after a restart.
- A storage node that met an I/O error as it opened a log panicked inside a compaction of Pebble. That resembles [failed-open-panic](bugs/failed-open-panic.md).
- Seen once, and not explained: a raw client kept calling a dead node for 25 s.
- By reading, a storage node that has been rolled back to 0.1.0 counts as new until its peer has dialled it again, so it could be sent
  a [`DeleteRange`](bugs/delete-range-stops-old-learner.md) just then. One that was held back while its range grew is not checked again either.
- By reading, `WrapPD` does not always end before its client does, so a double race could give a timestamp of 0. 1,800 closes under load showed none.
- On overloaded cores, the check's scenario `lost-primaries` once stuck before its rebuild, with extra replicas under a paused planner. That resembles
  [extra-voter-in-pause](bugs/extra-voter-in-pause.md).
- In [run 13 of the check](runs/promise-check.md), and in five earlier ones, ranges resumed late after a clean reboot beside a dead storage node: last after 4 s, where 2 s
  are promised. The machine was crowded. The cause was in the servers, and [is mended](notaries.md#the-slow-resumption-after-a-reboot).

## Leads from format level 2

These were left when notaries, the roll and `client/txn` had had their second readings. None has a marked test.

Towards a wrong answer, all by reading:

- Spin's models lack the roll's voter IDs, a recovered log as a notary, an only voter's commits, and the switch of levels.

Outages:

- With a zone dead, the first request to each range waits for [a pin](pinned-routes.md#what-is-open). That has not been measured at the target's size.

Costs that have not been measured: [notaries](notaries.md#what-it-costs) on quiet machines, and the roll at the peak.

## Leads from the work on scale

[millions-of-ranges](millions-of-ranges.md#what-is-open) and [resting-replicas](resting-replicas.md#figures) have the figures.

- One run of the first reports of 4 million ranges had three elections, on a starved host.
- After a dead zone at that size, the new leaders did not all have routes within a minute.
- When a frozen zone returned, most idle ranges were not listed as served for over 35 s, on crowded cores.
- A cold start at that size, 10 million ranges, and a power cycle of 320 nodes with 6,000 replicas each still need a run that meets their targets.

## Leads from the lease and the work gate

- Storms of lookups, a fleet's start and a storm of connections [have open questions](run-queues.md#what-is-still-open).
- Fifteen members on one core did not keep a leader under a light load. Each [gets a quarter of the time that it needs](run-queues.md#what-is-still-open).
- One hung disk in 13 stalled gateways for 878 ms, on an overloaded machine.
- `TestASuddenQueueAtAPacingFrontendIsNotFed` still [fails with 2 seeds of 150](bugs/queue-taken-for-silence.md), and with none in release 0.1.1.
- No storm of rollbacks changes the members.
- At one commit, a strained seed of the storage simulator used up its 2 GiB. It was making progress.
- By reading, a victim of a rollback whose monotonic clock then gains 0.5 s in [steps of under 0.2 s](runs/second-reading-of-doubt.md#the-corners-tried) could still support a deposed leader.
- `TestASlowTransactionGetsItsTurn` failed twice in about 1,200 scenes on a crowded machine. In the one log that was kept, a rival found the test's context ended, so the test's own goroutine
  had probably panicked. The test no longer hides such a panic, and then passed about 8,000 scenes. The cause is unknown.
- In plaintext, one cut link slowed the payments of an admitted `client-go` from 14 to 3.5 a second, while `status` said HEALTHY.
  That is 214 ms more for each, which matches the 200 ms that a question waits before it [goes round a cut](bugs/one-cut-link.md). All keys are
  served meanwhile. `status` warns of a cut only between nodes that share a range, since no others watch each other. It was not run again.
- On an overloaded machine, a few seeds of the storage simulator [did not repeat their digests](taking-the-node-apart.md).

## Zones

- After `rule set` in a new cluster whose leader changed at that moment, the last copy several times seemed to wait for about 60 s (`bench zones`).

## Leads at release 0.2.0

- On an overloaded machine, `TestLargeRouteQueriesDoNotFillAMember` once saw 2,036 MB, and `TestDeletingASpanGivesTheDiskSpaceBack` once ran out of time. Neither was traced.
- By reading, a `BatchGet` of large values can have 256 replies under way, since only requests are counted.

## From the checks of the fixes of time, recovery and guards

These come from independent checks and from the fixes' authors, all of them models. None has a test.

| lead | evidence |
|---|---|
| `TestPaymentsGoOnThroughTheLossOfAZone/three` failed, and its output was lost. | Seen once, on crowded cores. |
| Torture's `stores-apart` missed its mutant. | Seen once, with 15 runnable threads for each core. [Explained and mended](flaky-tests.md#an-audit-of-status-that-went-blind). |
| 128 transactions of 4,000 keys at once all timed out. | Seen on three crowded cores, at 92fad4cc too. |
| A shielded gateway that reached only one follower had no route for about 20 s. | Seen twice. |
| Above about 7,000 gateways, Check frames come less often than the shortest lifetime, so holds might lapse. | Read. |
| After a restore just after `node remove`, every range waited for a dead node that had newly joined. | Seen once. |
| An unproven leader's `status` ends with "no member leads". | Seen. |
| At level 1, `admit_client_go` comes back on if this release set it, and 92fad4cc took it away. | Read. |
| A storage node's batch streams charge a running request for about a ninth of its memory. | Read. |
| An unfinished `range recover --json` says `"gave_up": false`. | Seen. |
| `reaches` still charges skipped time, which may slow a takeover after an unconfirmed pause. | Read. |
| One reset late in a slow transfer fails the call, since a failed transfer is excused nothing. | Read. |

## From the checks of d4217329

These come from independent checks by models, on a crowded machine. None has a test.

| lead | evidence |
|---|---|
| Killing the leader stalled timestamps for 4 s, about until it restarted. | Seen once, on starved cores. Two kills on quiet cores cost at most 36 ms. |
| With a lifetime of 10 s, the safe point stood at a killed gateway's hold after 15 s. | Seen once. |
| Commits stopped for about 60 s after finalizing, and restarting everything. | Seen once, on starved cores. |
| `split_bytes=0100MB` is taken as 100 MB, though leading zeros should be refused. | Seen. |
| Each reader that raises a primary lock rewrites its whole value. Beside a write of 8 MB and 200 reads a second, another `Put` took 3.5 s. | Seen, with no control. |
| `Txn.Scan` copies every buffered value. | Read. |
| PD's `ResetTSOClient` may bypass the guard of `WrapPD`. | Read. |
| When all three disks of a range filled, all three nodes exited within 4 s. | Seen at 9e8a1226, and not compared with an earlier build. |
| A repair that meets a bad block keeps a second node down, which stops all ranges that the two share. | Read, at 9e8a1226. |
| If the majority needs a member whose syncs take 5 to 9 s, timestamps stop. | Seen, at 65ee0746 too. `status` [now names that member](bugs/nodes-blamed-for-slow-member.md). |
| `TestSimulatorRepeatsItself` failed once, for seed 1 with a trace. | Seen on an overloaded machine. 24 more runs of that seed agreed, six of them amid pauses. [The cause is not found](storage-simulator.md#seeds-that-did-not-repeat). |
| With [five replicas](bugs/five-replicas-stop-at-two-nodes.md), two dead nodes can still stop timestamps: where three zones have three keepers, or where two of four are left and an election leaves the log unproven. The fix's test checks neither. | Read, at 1d426ec0. |
| A follower that pauses for over 0.2 s during every round trip never renews its support. Two of three that are throttled so could stop timestamps, although they answer. | Read, at 1d426ec0. |

## A relay whose only member is cut from the leader

An independent check, by a model, showed this on real processes. A gateway without TLS reached only a relay, the relay only one follower, and that follower only the third member. In 65 s the gateway got 129 timestamps and no route.
With TLS its lookups take a tunnel, and are answered. By reading, `Forwarder.toLeader` lets only the first process search for a path, so the follower tries only the leader.
A member could search for a relay's calls too, but the tries would multiply. That was not tried, and it has no marked test.
