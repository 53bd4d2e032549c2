# Fault tests that were changed

A fault test that fails is a reason to fix the system. It may be changed only if it was itself
wrong, and only for one as strict. Each change below was reviewed by someone who did not write the
change, unless its section says otherwise.

The sections are in the order of time, and name tests and files as they then were. These words
recur:

- A *mutant* is a build with one safeguard edited out, which some test must catch.
- A *control* is a violation that is planted on purpose, to show that a check can fail. A *judge* is
  the code that checks a run's record.
- A *storm* is a run of random faults in a simulator, and a *drill* is a scripted test on real
  processes.
- A *transcript* is a scenario for the planner, kept with its expected output.
- The *outside check* is the [independent check](runs/independent-check.md) in `check/`.

## Scenes in simulated time

[A second reading](#a-second-reading-of-the-changes-since-34cd99f6) covers this. About 410 tests of `checks/safety`, `checks/drill`, `checks/txntest`, `checks/clienttest`, `cli`,
`rawkeys` and `adminserver` now run [on simulated processes](simulated-scenes.md) in the suite, on three seeds each.
`go run ./internal/lab/suite -list all` names them. `make real` and `make race` still run all of them on real processes.

Their limits, workloads and assertions are unchanged. They gain elections at random moments. They lose preemption, the time that work takes,
and Linux's own TCP and UDP. So the tests that measure memory, flood a server or run callers flat out stay real, each with `//suite:real` and its reason.
The 17 mutants that moved tests catch died in the simulation too. The suite still runs those mutants on real processes.

| change | why |
|---|---|
| `cluster.Await` backs off from 20 to 500 ms. | It started a command every 20 ms. A wait is at most a tenth longer, and no limit has changed. |
| `TestAStorageNodeThatCannotReachTheLeaderReportsThroughAFollower` also asks again if the leader has no report of the range yet. | It failed if an election came just before it read the term. A report that never arrives still fails it, at its timeout. |
| `TestARevokedStorageNodeIsNotCalled` reads at a timestamp from before the revocation. | It revokes the only keeper, so a pause of the member stopped the timestamps, and no call was made. P8 assumes the keepers. |
| `TestARevokedCertificateLosesItsConnectionsAndStaysRefused` asks for its node's ID. | It assumed 1, which does not hold after an election. |
| `TestAGatewayOrRelayStartsWithOneHonestMember` and `TestASecuredGroupIsRecoveredByAnAdminOnly` first wait for a roll. | Without one, `recover` now refuses an admin's certificate. |
| `TestStatusNamesTheMemberThatIsAwaitedAndTheCommandThatEndsTheWait` and the second restore of `TestStatusWarnsOfWritesThatARestoreDidNotHearOf` give `--off-by`. | Both commands now ask for it, also on real processes. The restore states a time before that of the write. |
| `TestASeedReplaysExactly` became `TestASeedReplaysExactlyUntilGarbageIsCollected` for a while. | That was weaker: it had failed by chance, and was right to. [The cause](simulated-scenes.md#what-went-wrong-on-the-way) is fixed, and the test is back unchanged. |
| Tests with `//suite:steady` get a third seed without pauses. | Each needs a leader that stays, for the reason that its mark gives. They had no planted pauses before either. |

## The mutant of the founding floor

"Founding below the old oracle" skipped the one block that set the ceiling, the clock and the lead. A later fix moved the lead out of that block, and the
lead alone keeps timestamps above the floor while the clocks are right, so the mutant survived. It now removes the lead too, and so is the mutant that it was.
Its test and its expected message are unchanged. A second reader, a model, compared both versions: they remove the same three things, so it is as strict.
The ceiling by itself now has the mutant "founding without a ceiling", whose test reads the log, since the clock starts within 1 ms of the ceiling and hides its loss.

## Four changes that came with the last fixes

A second reader, a model, read these and ran none.

| change | verdict |
|---|---|
| `TestPaymentsGoOnThroughTheLossOfAZone` [runs alone](flaky-tests.md#payments-beside-a-lost-zone). | Weaker: the same assertions, and less contention. It is a thirteenth such test, beside the twelve below. |
| `TestRemovedZoneCountsOfADrainAreCaught` removes two checks at once. | Weaker: no mutant removes the check of a target's choice alone. |
| `TestALedgerKeepsTheSettledProtectionsThroughUnsettledRolls` no longer demands a faulty rule. | As strict, with the test that came beside it. |
| `TestOnlyAnOlderContactVouchesForAClock` replaced a test of [an earlier form of the same fix](bugs/catching-up-clock-hides-rollback.md). | It has more seeds and scenes, but support ends after 0.3 s where that test demanded 0.2 s. |

## The fuzzer of a session's frames

`FuzzConnection` held every frame to the limit for a caller that asks for no features. After five minutes it found a greeting that asks for more, which is allowed. It now uses the limit that the greeting asks for. A second reader, a model, found that right, but slightly weaker, since it takes the session's word for what was asked.

## Changes up to a3ea655

| change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| Torture stops forging placement commands before it judges the storage nodes, and has 8 times the copy budgets (436d65f) | Yes. It wanted every range at rest in one pass while it forged seven changes a second, and it allowed 60 s where the budgets can need 77 s. | Yes. It is stricter in the rounds where forging stops as soon as the faults end, because a forged command can free a stuck range. |
| The same commit cut `repair_wait` from 5 min to 2 s | No: neither failure called for it. | **No.** The planner replaced a stuck replica that used to have to recover by itself. Now the first half of each run has the default wait, and the second the short one. |
| The failover test of routes lets the stale member lead first (ce9b95c) | It was too weak. Two waits keep routes from going back, and the second could hide that the first was missing. | Stricter, with the same assertions. Its mutant was caught 5 times of 5. |
| The command test drains before it kills a node (7a27a1d) | **No.** It had found a drain that stood still for 30 s. | **No.** See below. |
| The drill for PD's issue 2576 sets clocks an hour behind, not ahead | Yes. Its own clocks broke the check that timestamps are near the true time. | Yes. The restore is still an hour behind the last write, and the drill fails when the storage nodes' timestamps are left out of the floor. |
| The storm of changes of membership added a removed member again only once its process had stopped | In part. A member that was rightly told to stop may do so just after it is added again, which happened in 4 seeds of 400. | **No.** No other check met a running member that is added again either. The storm now adds those again, and excuses only that one exit of that process. 400 seeds pass. |
| `failover-flood` exempts ranges without a majority (fb8990c) | Yes. No planner may touch them. | Yes. The exemption is read from the simulated truth, unsafe steps are judged apart, and the ranges must heal once a node is back. |
| The simulator's mutants of the lease and the quorum check are caught by scripted scenarios, and not by storms (11e0bde) | Yes. Whether P1 or P2 was reported first depended on which seed finished first. | Nearly. The scenarios still demand a violation of P1, but nothing showed any longer that the storms catch those mutants. Now both must. |
| `bench repair` ran the bank at 150 transfers a second, not 300 (5ffd684) | Not shown. It was saturated before any fault, but on a swamped machine, where 150 was saturated too. | **No.** Half the load is easier to protect. The default is 300 again, and [runs/budgets.md](runs/budgets.md) says which rows were at 150. |
| The independent check keeps its disks in memory | In part. The shared disk stalled for 10 s under every node at once, a fault that no scenario had planned and no time limit allows for. | **No.** The limits are the same, but a sync takes no time, so few kills land in one. So its [last round](runs/independent-check-a3ea655.md) ran on real disks again, like its first. |
| The independent check lets a new cluster's first range have fewer than three voters | Yes. That range is documented to start with one replica. | Yes. Only the very first epoch is exempt: after any split or change, the check applies. |
| It reports balancing with an incomplete range map as a false statement in the documents, and not as a breach of P5 | Yes, in its label: P5 is about ranges and targets that have not reported. | Yes. Those still fail under P5, the balancing still fails the check, and it watches for 30 s instead of 9 s. |
| Panics no longer end the storms' search (88e6ee8) | Yes. The search stopped at five failures. For the mutant that votes with an old disk, on 2 cores, those five were all panics in Raft and not broken promises, so the verdict depended on the number of cores. | Yes. The seeds and demands are the same, any panic still fails the storms, and no fewer seeds run. That mutant is caught on 2 cores by a broken promise. |
| The planner's transcripts were regenerated for the joint replacement (b605b8e) | Yes. They recorded the order, promote and then drop, that could stop a range. | Yes. No input or `expect` line changed. Each pair that drops a dead voter became one step on the same nodes, and the other steps moved by a second at most. There were two exceptions. In `silent-rack` other nodes lead, though each still leads 1 to 3 ranges. One printout in `throttle` has 461 degraded ranges instead of 462, and uses 65 of 2,955 MB/s instead of 61 of 3,289. Undoing the fix fails them. |
| `placesim`'s promotion also removes the voter that it replaces (b605b8e) | No, but it did not know the new step. | Yes: its judge is unchanged, and counts voters and a healthy majority after the whole swap. But the swap is instant, so no fault falls inside it, and undoing the fix passes the random scenarios tried. Unlike a node, the model does not refuse to replace the leader; a planner that asks for that fails by a panic. |
| The [full-size run](runs/full-size.md) had the bank at 50 transfers a second, not 200 | Not shown. In a rehearsal on 10 VMs, 200 was slow before any fault and never caught up after one. That may be the accounts' conflicts or a weakness of the system, and 200 was not tried at full size. | **No.** A quarter of the transfers meet each fault, and a lighter bank is easier to protect. Its verdicts on P3, P4 and P6 hold for 50 a second only. |
| That run's disk faults were rescheduled while it ran | In part. The rack's repair was late, which is the system's miss. A storage disk wiped during it could have been a range's second loss, which no promise covers. | **No.** The members' disk faults fell on followers only, and the storage nodes' after the repair. An old disk during a repair, and a leader's lost disk, were not tried at this size. |
| The independent check plants an epoch that goes back by repeating an old answer about routes. It now picks the first answer, from the twentieth on, that was later superseded | Yes. It repeated the twentieth whatever it held, and an empty answer is no fault. The record of 735dca0 is gone, so the case was rebuilt by emptying that answer in fresh records: the old control is missed, the new one caught. | Yes. The judge is untouched, the planted violation is the same wherever the old one held a fault, and two new controls lower an epoch by just one. The verdict printed on 735dca0 remains FAIL. |
| Its control for a stale route adds a probe to a record that has none | Yes, in the same way, though no full round showed it. | Yes. The planted violation is the same when there is a probe, and a check with no probes still fails. |
| It gained a second wave of ten runs, and has real disks by default | No: these are additions. | Yes. No old limit, timing, workload, seed or judging rule changed. The second wave has other cores but starts by 240 s, so it may share the disk with a slow first one. One new scenario, `clients-cut-off`, waits up to 40 s for the check's own gRPC clients before the usual 15 s of grace begin. Stock clients gain that time too, so it does not show that they recover in 15 s. |
| `TestFollowerThatFellFarBehindCatchesUp` reads the follower's range map first, and the answers only once the old leader is back (743dff3) | Yes. It demanded routes with one member dead and another wiped, when none can be known to be the newest. | Yes. The load is the same, and at the same moment the follower must have every route, now with the first. |
| The power cut of that harness keeps the members' rollback markers (743dff3) | In part. It had two members of three elect a leader after a reboot, which real ones do not. | **Not alone.** Unsynced writes are still dropped, but a real power cut clears the markers too. `TestRoutesSurviveARebootOfTheWholeGroup` now does, and has a mutant. |
| The mutant that skips gathering routes moved to `routes.go` (743dff3) | No. Its line moved. | Yes. It is the same edit, and the same test catches it. |
| The drill of an old disk after an empty one waits for its nodes to be up (31e079d) | Yes. A node killed before it has written its first rollback marker must wait for the others, by the documented rule, and the drill keeps one down. | Yes. It adds a wait for an event before the first fault, and no fault, demand or limit changed. |
| The load's workers do not block on their pipe, and take priority on cores of their own (a91ac53) | In part. It timed its own reporting, which held up a hundred gateways at once. | Yes, for the system: the schedule is the same, a wait still runs from when the request was due, and no server gains priority. But a neighbour's time slice on a gateway's core is now mostly left out, where the user may raise priority, so earlier tails are not comparable. |
| The drill of bad frames sends the version after ours, and no longer a literal 2 (f369e76) | Yes, once ours became 2. | Yes. The assertion is the same; the second opinion proposed and tried the change. |
| The planner's transcripts `silent-rack` and `throttle` were regenerated (194775a) | No. Repair now chooses other sources. | Yes. Only printed output changed, and no input or `expect` line. |

Later commits to torture, up to this review, add faults and mutants, and change no limit, timing or
workload of the old ones. Torture's seeds 24 and 25, which led to the first change, recorded only
why their last try had failed, so a second cause cannot be ruled out.

**The drain that stood still.** Our guess was that a transfer of leadership was aimed at the dead
node. The simulator showed otherwise: a range with one replica dead and another draining waited a
tenth of `repair_wait` for the dead one, and its drain waited behind that. Such a range is now
repaired at once. In the transcript `planner/testdata/drain` the last replica leaves after 6 s
instead of 33 s, and the test on real processes again kills the node before it drains. The price is
a copy of each range that a draining node shares with one that merely restarts.

**What the same review found in the storage node**, each with a test that failed first:

- A rolled-back disk was trusted after a minute, and so lost an acknowledged write: see [old
  disks](storage-node-old-disks.md). The node now waits without a limit, and `node remove` ends that
  wait. But that command was at first refused for good, because of a report that no range leader was
  left to renew. It now goes by which nodes are running.
- A leader that died having told only the removed voter of a removal left two of three voters
  waiting for three of four votes, for good. The removed voter's node now passes the commit on. A
  voter that learned of its removal from the coordinator's routes had no commit to pass on, and now
  [stays until it is told](replacing-a-dead-voter.md).

**The scenarios `rival-rebooted-*` failed, and were kept.** This was a known bug in a3ea655, where
they passed only because the wait before founding outlasts their partition. `meridian init` has
since closed it. A member that is wiped, rebooted, cut off and started with only itself in `--peers`
founds a new cluster. That start is the same as a first one in all that the member can see, so no
protocol can refuse one and allow the other, and a longer wait only needs a longer cut. But the
limit follows from our choice of one command line for founding and restarting, and P1 and P7 make no
exception for it: it is a miss, not a wrong test. See [rejoining](rejoining.md).

## Changes since a3ea655

A second reader, who wrote none of these changes, compared each with its commit. That reader also
went through the changes to the older tests and to torture, to look for any without an entry.

| change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| `TestHiccupsAndDistanceCauseNoElection` became the tests in `groupsim/detector_test.go` | Issue 13 replaced its rule. | **Not at first.** The worst wait could grow from 51 to 62 ms, and a request that expired was not counted. Now the worst wait is within 5% of waiting the hiccup out, and every request counts. A detector with no backoff fails it, with 81 elections and a wait of 406 ms. That mutant passes the cases with members 20 ms apart, so those cases have not been seen to fail. |
| A table of test cases for the links between storage nodes was changed, so that a genuine [stamp](storage-node-incarnations.md#the-choices) did not prove a disk old if it was higher than any that this peer had been sent | In part. A liar with two nodes could replay such a stamp. | **No.** A process restored with its memory lost one link, and went on voting. Stamps are now signed for each peer, and the table again demands that it is exposed. |
| `TestOnlyALaterRunWithFewerWritesIsOld` became `TestOnlyTheNodesOwnSignatureProvesAnything` | Yes. It demanded that an unsigned count of writes be believed. | Yes. It has the four cases, and forgeries too. |
| A displaced stand-in's heartbeat need only be refused | Yes. It demanded that a live process be told that it was removed. | **No.** Any error passed, that one too. It now demands the exact refusal. |
| The group simulator allows 15 s of drift, not 5 s, after a recovery | Yes. The real plan puts time 10 s ahead. | **No.** The allowance lasted for good, though the lead is gone in 10 s. It now shrinks to 5 s within 20 s. |
| Its judge skips the state that a regrouping starts from, and a clone of a member that does not lead | Yes. Neither is committed in the group that serves. | Yes. Any member that leads is compared, and so is every later state. |
| It excuses a member that exits with "peer lists disagree" | It is a new fault. | Yes. Only the hard storms set the excuse, for a process whose list is out of date or that was removed. |
| `TestHarsh` has an operator act if a disk lists too few voters and nothing is served for 10 s | Yes. Issue 11 requires that wait. | Yes for safety. For liveness it is weaker in just the states where the documents promise less. |
| `TestEvidenceNeverExpires` puts a third disk back only if the first has been repaired | Yes. Three damaged members of five are beyond every promise. | Yes. Code that pieces a log together still meets the whole sequence. |
| Four tests of founding by `serve` became `TestAWipedMemberThatListsOnlyItselfFoundsNothing` | Yes. One of them required a rival cluster. | Stricter. It adds a reboot, and its cut outlasts the old timer. |
| The mutants for the rejoining barrier, and for a name that is given to a second member, edit other lines | Their rules are gone. | Yes. The same tests must catch them. The second now needs five edits, so it shows less of any one. |
| The greedy gateway's test measures its share | Yes. It passed with no limiter. | Stricter, and it has a mutant. |
| The short torture names its 24 faults | No. The default draw grew. | Yes. The set of faults, the seeds and limits are the same, and recovery must also bring back every vote. |
| Torture's operator follows the printed `--peers`, and removes the node whose address it takes | Yes. Both refusals are documented. | Yes. No limit or check changed. |
| Torture's control for a starved gateway, and the key with which it probes a range to check `status`, were replaced | Yes. One passed on a3ea655, and the other wrote outside its range. | Yes, by their descriptions. They were not run. |
| Two tests of old disks have the stand-in coordinator forget its stamps | No. It learned to remember. | Yes. That is the coordinator that they had. |
| The mutants of route sync edit the new guards | Their lines are gone. | Yes. The fault tests are unchanged. |
| The route file may have 20,000 bytes after 300 rounds, not 4,000 after 1,000 | It is no fault test. | Weaker, but 300 pages with heads of 200 bytes would still exceed it. |
| `FuzzPullAndItsAnswer` has another last assertion | Its cursor is gone. | **No.** Nothing that it calls can set that field, so it only looks for panics. No answer's safety rests on the field. |
| The mutant that trusts a stale range map, `placesim` and the transcript `pd-4769` were adapted to bulk confirmation | No. | Yes. The old flood still runs with every seed. |
| The client's five tests of choosing a frontend moved to `client/gateway` | One was. It demanded a move after one overtaken request, which hedging makes common. | Yes, by their descriptions and names. |
| The outside check counts a `flapping` or `slow` node as alive if it was heard within 2 s | Yes. No document says when that label is cleared. | Yes. It still needs a write on every range. |
| Its direct client gives a lookup 2 s, not 200 ms | Yes. It blamed the cluster for its own old route. | Yes for writes. It no longer notices lookups between those two times. |
| Its repair waits for three ranges to declare 1 MB, and has twice the budget | Yes. Sizes are estimates. | **Not as proposed.** The check's allowance of 5 s is worth 2 MB at that budget, and as little as 1 MB could be counted, so a breach could pass. Its author then made it wait for 4 MB. |
| It excuses "keys unavailable" without a gap of 1 s, if a write failed after a recent fault | Yes. It refuted two true verdicts. | Nearly. Any failed write after any fault excuses the verdict, even on a range that stayed served. With no recent fault it is as before. |
| The hiccup tests give the relay the same delays in both runs (`World.Paired`) | Yes. They compared the maxima of different random draws. | Yes. The delays have the same range, and the bounds are unchanged. |
| The test of retries under overload marks its frontends as never pacing | No. It failed, and the gateway was mended for frontends that pace. | For frontends that do not pace, yes: the limits, load and seed are the same. It does not cover the path that was mended. |
| `TestEveryPatternOfBrokenLinks` allows one change of leader in its second second | Yes, before it first landed. A handover is the remedy for some patterns. | By its description: it adds 5 s with no change of leader. |
| The tests of `--lease-only` go with that mode | Their subject is gone. | Yes. The lease that remains has a test of a hung disk. Its mutant was not run by the second reader. |
| The models `group` and `founding` were corrected after failed assertions | Yes, by [the journal's account](model-check.md): each trace had a step that no process can take. The earlier models were never committed. | Each rule still has a configuration that must fail without it. |
| The model of `recover` assumes that silent members are no majority until the generation begins | Yes. No rule can fence a member that is not reached. | It assumes more than before, and less than the documents, which want those members stopped. |
| The model excuses two old disks while a group of five has three voters | No. The hole is real, and waiting for an operator would close it. | **No.** It is kept as `two-old-while-growing`, which must fail, and [the promises](../docs/promises.md) state the assumption. |

No other fault test was found weakened. Torture kept eight sicknesses out of its default draw
while they failed. All are drawn now.

The changes below came later, or were that reader's own. A second reader for them, who wrote none,
read each test as it now stands, and did not run them.

| change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| `TestStorageNodeMovedAndMovedBack` waits for a node to be up before the 3 s in which it must verify its peer's disk | Yes. That node took 2.8 s to start, so the scene was never set, and the moved node rightly waited. | Yes. The wait comes before the write and the faults that are judged, and no limit or check changed. The 3 s are still a sleep, which can fail the test but cannot pass it falsely. |
| The outside check gives each scenario its own session, and retries a client's start | Yes. The shell's hangup killed paused members, which was no planned fault. | Yes for the judges. A client whose first start fails, but whose later one succeeds, is no longer noticed. |
| It takes "was removed for good" as the end of a repeated `drain` | Yes. The interrupted drain may have finished. | Yes. Any other refusal still fails. The node is then killed, and the cluster must settle as before. |
| The transcript `unreachable` loses the line "it has not reported to this leader yet" | Yes. That line described the defect of issue 16.3. | Yes. No input or `expect` line changed. |
| `TestWrittenRangeIsMovedWithEachByteCopiedOnce` demands more than one lane and the write rate, not 40 MB/s | Yes, by its author's account: the throttle allowed 27.5 MB/s. It had not yet landed. | **No,** the rate is lower. But the move must still end within a minute, and copy the range at most 1.25 times. |
| `TestLateRackKeepsItsReplicasDuringADrain` demands no step for an absent replica, not that the rack loses none | In part. Copies that were under way take 3 to 15 of its replicas, which copies nothing more. It had not yet landed. | **No.** It only logs the loss, which is what issue 16.5 counts, and it looks for a phrase in the trace. A step with another reason or wording would pass. It should also bound the loss by the copies under way. It now fails above 20 lost replicas. |
| Two tests of a node that is cut off from the coordinator have its heartbeats refused | Yes. Their cut did not affect gRPC, so there was none. | Stricter. The cut is real now, though it is a refusal of heartbeats and not a silence. |

`TestStorageNodeThatRanThroughARecoveryRebootsBesideADeadOne` failed in its setup before it first
landed, because the lab looks for a leader among a majority of the original members. It now starts
the other two after the recovery. That is this reader's own change, and [another has reviewed it](#a-second-opinion-on-the-last-changes).

## The control for torture's check of a greedy gateway

It failed once: on the build without the limiter, a stock client starved first, and the honest
gateway was timed only after a minute's wait for that client. Torture now times the gateway first,
and then waits for the other clients with the same limits. In the next run the control needed five
rounds and 83 s of its 120 s, because pacing shields our own client from most variations of the
attack. It was passing by chance, so the starvation is now planted in the client as well. The
control shows that the check can fail. That the limiter is needed is shown by
`TestOneGatewayStarvesAllOthers`, which fails on a3ea655.

## A second opinion on the last changes

A second reader, who wrote none of these changes, read each against its commit. Only the test in
`pdapi` was run.

| change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| Torture times the honest gateway before it waits for the other clients | In part. It reported the starved client, but then timed the gateway in a run that was ending. | For the gateway, yes. For the other clients, **not quite.** Their minute now starts after the gateway's dial and 2 to 5 s of timing, while an answer still counts from the old moment. That time should come off their limit. |
| The control for a greedy gateway plants a sleep of 300 ms in the client | Yes. It depended on which variation of the attack was drawn. | **No.** The sleep needs neither the attack nor the missing limiter, so the control would pass if the attack were harmless. It shows only that a slow gateway is reported. `TestOneGatewayStarvesAllOthers` covers the limiter, but nothing now shows that torture's own attack can starve anyone. |
| `TestStorageNodeThatRanThroughARecoveryRebootsBesideADeadOne` starts the other two members after the recovery | Yes, by its author's account. The first version was never committed. | Yes. The restart comes before the faults that are judged, and members cannot verify a storage node's disk. Both reboots must still keep the last write and take a new one. A coordinator with one running member is not covered. |
| `TestNewClientsGetTheBestKindOfFrontend` expects the leader to take the first clients | Its rule changed. It is no fault test. | **No, in one case.** "or slow" still has a leader with room, which now wins whether or not the follower is slow. A mutant that ignores a member's slowness fails the old table and passes the new one. That case should use the full leader. The others are as strict. |
| The hard storms end with `rebootAfterDemotion` in a quarter of the seeds that have three members | Yes. They counted a state that only a defect had produced. | Yes. The phase follows the storm and its verdict, so each seed's earlier faults and checks are unchanged. The rare state may now be reached in this calm phase alone, with no loss or partition. |

Two of those three were then mended as the second reader proposed: the case of a slow follower in
`steerrules_test.go`, and the time that torture allows the other clients. The third was mended
later: the control has no planted sleep, and torture's own attack starves its client
([flaky-tests.md](flaky-tests.md)).

## Changes since e1802fd

A second reader, who wrote none of these changes, compared each with its commit, and went through
every changed test file to look for changes without an entry. Unless a row says so, the tests were
read and not run.

| change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| `TestBudgetsHoldJustAfterAFailover` exempted ranges without a majority, after seed 10 failed | **No.** One rack's loss had stopped a range, because a move within that rack had left two voters of four there. | **No, so the change was undone.** The outside check reproduced the fault on real processes. The planner now swaps such replicas in one change (6ce6377), and the test demands every range again. |
| The mutant "inherited copies" must be caught by that test, and no longer by `dead-rack` | Not shown. It survived `dead-rack` under the new budgets, and nobody found out why. | Yes. The same edit must still breach a budget, now in 24 seeds with repeated failovers. |
| `TestThePreferredMemberLeadsWhileItIsUp` repeats its kill if the change is not shown as an election | Yes. A member with a stalled disk rightly hands over just before the kill. | **No.** A label that is wrong only sometimes now passes. The label's rule has a deterministic test, `TestAnElectionIsNotPassedOffAsAHandover`. |
| Two drills of needless copying skip their last check if a node called itself slow | No failure showed it, but a slow survivor is meant to shorten the wait. | **No.** One slow node excuses every copy, also of ranges that it does not hold. The skip is printed, and `placesim/needless_test.go` has both cases with no skip. |
| The first of them drains at 8 MB/s, not 1 MB/s (617fa1a, which had no entry) | No reason was given. | Nearly. Its 30 replicas of 10 MB still take over 30 s, so the drain is under way when the rack dies. |
| `wantSpread` bounds each frontend's share of messages, and has no upper limit on its share of requests | Yes. A frontend's cost is messages, and the gateways balance those. It failed at 37% against 35%, on a seed that CI does not use. | For messages, yes, with the same numbers. For requests, **no:** the lower limits now imply only 60% for one of five. |
| `TestHardStorms` excuses the exit of an empty member when an empty majority has an old `--peers` | Yes. The member cannot tell which list is right, and the exit is the stated rule. | Yes. Only that message in that state is excused, and no judge of safety changed. |
| The hiccup tests also pair the delay of the relay's messages after a freeze | Yes. Two runs without an election differed by 7% through their random draws alone. | Yes. The limits and seeds are the same, and the change exposed a split vote, which was mended. |
| The group simulator uses the shipped `leadership.Watch`, one more poll in flight for each 2 ms of round trip, and a new poll at a new leader (no entry for the last two) | No. The shipped frontend changed. | Yes, and it has one copy fewer. The prefetching mutant is the same edit, aimed at one loop. |
| Tests repeat a call after "not leader" or "no leader" (`labtest/leaders.go`), and wait for `status`, a heartbeat or a handover | Yes. Such a call may fail at any election. | Nearly. Each refusal is still demanded, and any other error fails at once. But the helper does not check that the term changed, so a rare false "not leader" would pass. |
| `TestPowerCutWithTwoNodesGone` awaits its reads, and `TestUnreadAnswersDoNotFillAStorageNode` its honest read | Yes. Each asserted a speed. | **Not in time:** they now have 2 minutes. The memory limit and the data are judged as before. |
| The stale clone's test writes at any replica, and kills a peer first | Yes. The original may lose the lead while it is frozen. | Yes. The last write now needs the original's vote. |
| The test of harmful changes of members has five members with two dead, and awaits its removals | Yes. A dead member of three is demoted after 10 s, and the removal is then harmless. | Yes, at the same boundary. A harmful removal that succeeds fails at once. The refusal is no longer tried with three real members. |
| The refusals to revoke the admin or the leader moved to a group of one | Yes. An election made the revocation legal. | Yes. The other test still revokes a follower. |
| The liar's test has node 2 contradict the lie, and stay connected | Yes. The honest node backed the lie. | **Not at first.** The lie no longer met a silent node. The second reader put that line back (3a9da16), and it passed 40 runs. |
| Placement's test clock counts at most 50 ms of a stall | Yes. A stall of the machine fired timers that the test had not reached. | Yes. The skips and checks are the same. |
| `forgetFailures` waits for each caller, and `mustOutwait` repeats the stock client's own timeout | Yes. One kept an error from before the fault, and the other asserted a speed. | Yes. No error after the judged fault is forgiven, and the tests with `mustOutwait` have no fault. |
| Two tests of steering under TLS start with `--trust-relays` | Their behaviour now needs that flag. | Yes. `trustrelays_test.go` covers the default. |
| The test of `range recover` waits for its refusals and for `status` | Yes. No member led when it asked. | Yes. A command that succeeds fails it at once. |
| The test that given-up nodes stay given up after a `restore` no longer believes a lone certificate | Yes. It demanded the hole. | Stricter. |
| Torture's control for a greedy gateway has one loop, and no planted sleep | Yes. | Stricter. The attack itself must now starve the client. |
| Torture always plays one round | Yes. It had passed with no fault. | Stricter. |
| `make test` runs torture after the other packages | In part. Beside them on two cores, it missed limits for liveness. | **No.** Its own limits are unchanged, but it meets less contention. Why two starved runs kept finding the storage nodes silent [is not known](flaky-tests.md). |
| The planner's transcripts were regenerated twice, and `stand-ins` names ranges 12 and 13 | No. The budgets and the swap changed. | Yes. No fault or `expect` line changed, and both refusals remain. |
| `placesim` has a new model of latency, and its target refuses a deposed leader's copy (no entry) | No. | Yes. The real node has that rule, and `TestCopyThatADeposedCoordinatorGrantedIsRefused` tests it. |
| The benchmarks give the lab's network and the simulated storage nodes other cores (no entry) | They are not fault tests. | The load and faults are the same, but figures from before ea25413 and 2fd1d68 are not comparable. |

The reader's own changes were read by someone else: the line in the liar's test, and the outside
check's choice of a victim for its repair (bab7628), which changes only the set-up. The check's
controls now follow the latest entry of a record, and not its last. That changes no judge, and was
read by someone else too.

The other changes to test files only merge duplicates, wrap lines, add cases, or turn a skip into a
failure in CI.

## The storage node's ban check, and its mutants

| change | was the test wrong? | is it as strict? |
|---|---|---|
| `TestFrozenSourceIsSweptOnlyWhenItsTargetHasLeft` also asks `pickOrphans` in the turn in which it quiesces the source (abf6fe5) | Yes. Its mutant survived whenever a tick woke the replica between that turn and the sweep, since an awake replica is swept in any case. | Stricter. One assertion is added, and none is removed. The source is frozen, long without a leader and one of two replicas, so only the safeguard decides whether it is picked. |

[A second reader](#a-second-opinion-on-the-changes-since-abf6fe5) has reviewed the changes below.

| change | was the test wrong? | is it as strict? |
|---|---|---|
| `TestHungNodeAndItsCloneAreNotBothMajorities` no longer wants an answer from two nodes that reach neither the third nor the coordinator | It became so. That is just what a suspended pair sees, and [the ban check](range-recover.md) now forbids the answer. | Stricter in safety: the same faults last the same 8 s, and any answer in that time fails it. It then lets one of the two reach the coordinator, and demands that side's write. That wait has the usual two minutes, where the old test allowed 8 s. With the wait for attestations edited out, it fails. |
| Torture's mutant `reads skip the quorum check` removes the ban check for reads as well | It became so. Its fault cuts the leader off from everyone, so the ban check refused the stale read, and the mutant was no longer wrong there. | The fault and the judge are unchanged. But torture no longer shows the quorum check to be needed by itself. `TestDeposedLeaderServesNoRead` and the simulator's mutant `a read needs no majority` still do. |
| The outside check's `rebuild-live-pair` no longer demands that a write was lost | It became so. The cut-off pair now acknowledges nothing, so that control failed with no promise broken. | Stricter. It used to excuse reads and writes up to the rebuild, and now only up to the cut. `rebuild` and `rebuild-churn` keep the control. |
| `TestDeposedLeaderServesNoRead` makes the cut-off replica believe again that it leads, in the turn of the read | Not wrong, but its mutant would survive if the replica had been woken and stepped down. | Stricter. The read can now be refused only for want of a majority. |
| `TestFiveReplicasOutliveALostLeaderAndARolledBackFollower`, `TestOldDiskAfterARebootWaitsForThePeerThatExposesIt`, `TestStepMustLeaveAHealthyMajority` and `TestDatabaseOpensAfterAPowerCutAtAnyMomentOfAStart` each gain a direct check of their safeguard | Not wrong, but their mutants were caught only if an election or a wake came in time, or a random crash hit. None was seen to survive. | Stricter. Nothing is removed. |
| `TestANodeThatHoldsUpARebuildIsNamed` no longer gives its liars an uptime | The field went with the lease. | Yes. Two of its three liars can no longer hold the command up at all. |

## The telemetry example's retry

`checkMetrics` in `examples/telemetry` froze the only member, made one request, and waited for a retry.
At a load average of about 70 it once saw none. We infer that the member answered before SIGSTOP had
stopped all of its threads. The test now keeps asking, and demands the same retry within the same time.

## The first long search of the storage node's simulator

A second reader has reviewed 097879f and a014b43, in the next section.
[The simulator's entry](storage-simulator.md#the-first-long-search) has the histories.

| change | was the test wrong? | is it as strict? |
|---|---|---|
| The fake coordinator in `internal/store` no longer replaces a stamp with one from an earlier incarnation. Its own text is unchanged: the rule moved from `placement/stamps.go` into `Stamp.Updated`, which both call. | Yes. The real coordinator already had that rule at 7d11437, and the fake did not. Seed 1093 failed there because the fake gave up write 34 of incarnation 1.2 for write 18 of incarnation 1.1, which the real one cannot do. | Yes. The judge, the faults, the random draws and every check of a disk are unchanged. The fake still takes an earlier incarnation's stamp whenever the real one would, and in a third of the seeds it still keeps no stamps at all. |
| The seeded runtime no longer takes its own loop over due timers for a goroutine that spins | Yes. Seed 200470 of 097879f crashed inside the Go runtime, which the edit had told to sleep on its system stack. | Yes. Only runs that crashed there are affected, and they now go on to be judged. |


## A second opinion on the changes since abf6fe5

The reader wrote none of these changes, and read the diffs that are named below. It did not run the
mutants. **Two tests lost something, and the others are as strict as before, or stricter.**

| change | as strict? | why |
|---|---|---|
| Torture's mutant `reads skip the quorum check` (b5ff33d) | **No.** | It now removes two safeguards, so that fault would not expose the loss of the quorum check alone. The ban check does not replace the quorum check: a deposed leader that still reaches the coordinator passes it. A fault that cuts the leader off from its peers only would keep the old mutant. The outside check's new scenario `deposed-store` has that fault. |
| `TestHungNodeAndItsCloneAreNotBothMajorities` (be7d98b) | **Not quite.** | The old expectation contradicts the new P4, and forbidding every answer for 8 s is stricter. But the old test also failed if two swaps both found the old value, and the new one counts no winners on the original's side. Its wait for service has grown from 8 s to two minutes. |
| `rebuild-live-pair` of the outside check (7d11437) | Yes, stricter. | A write that the pair acknowledges after the cut is now a lost write. The new scenario `rebuild-suspended` also forbids every answer, whether right or wrong. |
| `checkNothingWasReplaced` (76db1fb) | Yes, stricter. | A skip has become a verdict. The edit is on the only line that marks a real node as slow, and both callers use it. These two tests now run an edited coordinator, and not the shipped one. |
| The ban check's changes to old tests (f84686a) | Yes. | Only the uptime went, with its field. The assertion about liars is the same. Five mutants are new. |
| The expired primary lock (1593b17) | Yes. | Old tests are only rewrapped. Two tests and a mutant are new, and one of the tests protects a live lock. |
| Five mutants that needed luck (a846c26), and the sleeping merge source (abf6fe5) | Yes, stricter. | Assertions are added, and none is removed. `TestDeposedLeaderServesNoRead` loses a way to pass for the wrong reason. |
| The client's own module (82ff6c9) | Yes. | The moved tests keep their faults, counts and assertions. `Stats.Sessions` counts what the old hook counted. The examples still run against a real cluster. |
| The telemetry example's retry (acaac6e) | Yes. | It makes more requests, but the member is frozen as before, and the same retry is demanded. |
| The fake coordinator's stamps (097879f) | Yes. | The real coordinator had the same condition, so the fake had been less faithful. No judge changed. The case that remains in the real system is tested, and is not excused. |
| The seeded runtime's spin detector (a014b43) | Yes. | It exempts only goroutine 0, on which the sleep crashed the process. No judge or fault changed. |
| `TestTheCostOfAMessageIgnoresPassesThatLostTheirCore` is deleted (827ee9a) | It does not apply. | It came with a trial (165bd5e), and went when the trial was taken back. |

The other commits up to 20db1c3 were compared by script, and not read line by line. Each of the
33 tests and fuzzers whose name went has a renamed successor. No commit but those above takes a
limit, a duration or an assertion out of the tests, apart from one `t.Fatal` in the linter's own
helpers (a785670) and two example addresses. That comparison counts calls, and numbers other than 0 and 1, so it would
miss a changed condition.

## Two tests get back what they lost

These changes answer the second opinion above, and
[have been reviewed](#a-second-opinion-on-the-changes-since-81267a4) in turn.

| change | was the test wrong? | is it as strict? |
|---|---|---|
| Torture's mutant `reads skip the quorum check` is one edit again, and meets the new fault `range-leader-apart` | Yes, since b5ff33d: it did not show that the quorum check is needed by itself. | As strict as before b5ff33d. The new fault is `deposed-range-leader`, except that the deposed leader still reaches the coordinator, and so passes its ban check. The judge, the seed and the limits are the same. The old fault stays in torture, though no mutant now uses it. |
| `TestHungNodeAndItsCloneAreNotBothMajorities` counts winners again, and the original's side has 8 s to serve, not two minutes | Yes, since be7d98b: two swaps could both find the old value. | Yes. A swap can now take effect while its answer is withheld, so no answer need find the old value. Each swap therefore writes a value of its own, and all answers over the whole 8 s must name the same winner. That also exposes a second winner that was never acknowledged. |

With two edits, that mutant's subtest failed once, after 128 s. Its output was lost, and the cause is
not known. The fault now notes what the deposed leader answered, so another miss will say why.

## Drills that skipped when a node was slow

[The second reader](#a-second-opinion-on-the-changes-since-abf6fe5) has reviewed this change.

| change | was the test wrong? | is it as strict? |
|---|---|---|
| `TestARackThatIsLateDuringADrainKeepsItsReplicas` and `TestARestartBesideAFlappingNodeCopiesNothing` no longer skip after a slow node. An overlay, `ignoreSlowNodes`, makes their coordinator ignore reports of slowness (76db1fb) | Yes. They forbid an early replacement, which a slow survivor rightly causes. A busy machine can make any node slow, so they skipped, and nobody notices a skip in CI. | Stricter: they always reach a verdict. The faults, waits, settings and assertion are the same, and wherever the old tests reached a verdict they had seen no slow node. But they run an edited coordinator, and not the shipped one. |

## The end of a plain storm

[A second reader](#a-second-opinion-on-the-changes-since-81267a4) has reviewed this change.

| change | was the test wrong? | is it as strict? |
|---|---|---|
| `groupsim.TestStorms` no longer demands that a group comes back by itself while it waits for a stopped machine that is not a member (`awaitedOutsiders` in `storm.go`) | Yes, in [seeds 5041, 9012, 10249 and 10302](group-simulator.md#groups-that-did-not-come-back). The storm never updated `--peers` after a removal, and never started a member whose addition was uncommitted. P8 promises nothing without a verified majority, and the mutants `peers-not-asked` and `learners-not-asked` guard the wait. `docs/recovery.md` described it for a removal; the sentence on an addition came with this change. | The faults, seeds and first 10 s are unchanged. A group that then fails is given one step by an operator, and 10 s more, only if all of this holds: every member runs, the verified voters are no majority, the sizes of the lists call for the wait, and the statuses name only stopped machines that are not members. The step takes a removed machine out of `--peers`, or starts the one being added. It never runs `recover`. Two new scenarios demand both waits, and their ends. |

## A second opinion on the changes since 81267a4

The reader wrote none of these changes, and read every diff of a test up to a3ec1ae. **One test now
excuses a wait that it used to forbid, and rightly so. The others are as strict, or stricter.**

| change | as strict? | why |
|---|---|---|
| The end of a plain storm (a7e5254) | **Not in one case**, in which the old test was wrong. | The group cannot tell that case from old disks, so it must wait. The excuse does not hide the bugs that were found with it: with c22380f taken out, seeds 2340, 2977, 9154 and 9627 still fail. Two weaknesses remain. The operator's step restarts members, which would also clear an unrelated stuck state. And the number of excused seeds is logged, but has no limit. |
| Torture's mutant `reads skip the quorum check` (0d9a228) | Yes. | It is one edit again, and was caught in the reader's one run. The old fault cuts the same links as before. No mutant shows any more that `deposed-range-leader` can fail, and the longer list of faults changes what a seed draws in a mixed run. |
| `TestHungNodeAndItsCloneAreNotBothMajorities` (0d9a228) | Yes, stricter. | Two swaps that find the old value name two winners, and no answer within 8 s names none. The winner must also be what is read after the heal. It passed in the reader's one run. |
| `checkNothingWasReplaced` (76db1fb) | Yes, stricter. | A skip has become a verdict. These two tests no longer run the shipped coordinator, so they would miss one that takes a healthy node for slow, but the old ones skipped then. |
| The telemetry example's retry (acaac6e) | Yes. | The same counter must rise within the same time. A client that never retries still fails. |
| `--yes` in the outside check's `rolling-restart` (1738e02) | Yes. | Without it the command could never succeed. It must still succeed, and what gateways saw is judged as before. |
| The tests of 8bb397e, c488bb3, 7e2a520, befdb15 and 4d1033d | Yes. | Tests, seeds and mutants are only added. The simulated disk of c488bb3 calls `Log.Resumed` at every write and the real one only at its start, so `member/disk_test.go` has to cover the real call, and does. |
| The renames of 40caaf0 | Yes. | No value changed. |

The reader's own fix (2ac79f5) adds a test, an assertion and a mutant, and changes no old one.

## The stock client's return to a restarted relay

`TestAStockClientReturnsToARestartedRelayAndThenMissesTheLeadersLoss` failed once on 34ffe0e: a request
was cancelled when the leader was frozen. We first blamed the test, and made it wait for the end of the
client's move. The second opinion was that this hid a fault of the system, and **that change is
reverted**. The log shows a move 1.2 s after the relay's restart, where the documents say 4 s. A member
made an exception for a relay that was within 1 s of its own age, and took it never to have restarted.
So the client was probably sent to an address that it would not yet dial, while its stream stayed at the
leader. The exception is gone. The unit test that demanded it now demands the wait, as
`TestAYoungMemberAlsoWaitsForARelayToSettle`. The price is that clients which reach a new cluster before
its relays do stay at the members for up to 4 s.

That did not cure the failure. [getting-through-ci.md](getting-through-ci.md#the-stock-client-and-the-restarted-relay)
has its true cause, and the test is still unchanged.

## Second opinions on the changes since 6d9b616

[getting-through-ci.md](getting-through-ci.md) has the failures behind these changes. Two readers who
wrote none of them each reviewed a part. **They found each old test wrong, and each new one as strict,
except for what the last column names.** No limit, seed or workload changed.

| change | why the old test was wrong | what is no longer covered |
|---|---|---|
| The digest test cuts off the third member while the reports are made. | Either follower could make the majority. | The third member is no longer up to date at the takeover. No assertion depended on that. |
| A member that is cut off in the tests of `placement` loses its connections. | It could read an old answer after the cut. | These tests now hardly reach the check that drops an answer during a cut. |
| The test's storage node stops answering once its session is closed. | A real node would not have received the question. | Nothing. |
| Two waits use the members' clock, and one lookup begins during the cut. | Their mutants could survive by timing. | Nothing. |
| Two tests of old disks suspend the member for their snapshot. | They copied a directory that was changing. | Torn copies that no disk ever held. |
| Under `-race`, torture's memory check counts Go's heap. | It counted the race detector's memory. | In such builds only, memory outside Go's heap, such as Pebble's cache. |
| The lab abandons a stock client's timestamp call instead of cancelling it. | It blamed Meridian for a bug in that client. | The client's own path for cancelling. A wrong answer from Meridian still reaches the checks. |

The readers also found four regressions in the fixes to the system, and those are mended. One new test,
`TestAbandonedCopyThatNeverEndsDoesNotStopOtherRepairs`, accepts budget breaches, and does not assert
how large they are.

A third reader reviewed the changes that followed the heavier crowding, and found each old test wrong.
**The assertions are as strict, but two tests no longer bound a speed by accident.**

| change | why the old test was wrong | what is no longer covered |
|---|---|---|
| `TestAWipedMemberThatListsOnlyItself…` repeats a request for a status that got no answer. | It judged a timeout as the member's answer. | A status within 1 s, which nothing promises. The wait is now 2 minutes. |
| `TestRouterOutlivesAllTheMembers…` waits for the new member's admission. | Its wait for four voters was over at once. | The loss of a voter while another is still joining, which it met by accident. |
| `TestRolledBackNodeIsGivenItsOldVoteByACopy` gives node 1 the lead before the move. | The move cannot finish while node 2 leads. | The form of `range move` that waits. The new test still fails on a3ea655. |
| Torture reads all ranges at once in its check of liveness. | Reads that were all answered used up the shared deadline. | A mean read of under about 200 ms. Each may now take nearly 5 s. |

## Second opinions on the changes since 7bd130b

Each verdict is that of a reader who did not write the change. **Three changes were found weaker, and
are reverted.**

| change | why it was made | verdict |
|---|---|---|
| The two tests of greed count what the attacker is granted, and excuse a slow median only beside a slow control ([judging-greed.md](judging-greed.md)). | On crowded cores a cluster that nobody attacked broke their limit. | The old tests were wrong. The new ones had lost two checks, which are restored, and the control now excuses 5 times its wait and not 20. |
| Torture's hoarding attack made only 8 handshakes at a time. | It had become a flood of handshakes on a slow machine. | **Reverted.** It hid the very defect that the flood had found. The wait until unfinished requests are in place stays. |
| Torture let a status request take longer. | It failed under extreme starvation. | **Reverted.** A mutant whose status takes 5 s passed it. |
| The independent check's rollback control holds writes until the old values have been read. | It could plant nothing. | As strict. The judges are unchanged. |
| The group simulator's mutant `keep-old-evidence` is narrower. | It failed during founding, before its scenario. | Stricter. |
| `awaitRepairOf` allows no breach of a budget ([copy-grants.md](copy-grants.md)). | The budgets now hold there. | Stricter. |
| `TestBothEndsListACopyToTheNextCoordinator` replaces the test of lent rates. Planner mutants and two transcripts follow the new design. | The old mechanism is gone. | As strict. |
| The simulated storage node keeps its fence through a cut, and ends a copy with its term as the range's leader. | Three seeds failed on these differences from the real node. | Faithful. Both were confirmed on real nodes. |
| The independent check's `P1/clock` excused old timestamps for 1 s after an outage. | They were 43 s old for 0.4 s after all members had been paused, and nearness to the clock is promised only "normally". | **Reverted.** It excused locks that expire at once, which Meridian tries to prevent. |
| The new scenario `long-outage` counts the time to resume from the first timestamp, and not from the members' restart. | On crowded cores the members alone needed 13 s. | It matches the promise, but **is looser**: 30 s from the restart at most, where it was 15 s. |
| The tests of a restore that has forgotten nodes were rewritten from a reviewer's reproductions ([serving-lease.md](serving-lease.md)). | The command now refuses or waits where they expected it to go on. | One had become unable to fail, and is replaced by the reviewer's own. |
| `TestARebuildOfOtherKeysDoesNotGiveUpLiveNodesThatWereForgotten` makes its write before it waits for quiescence. | In 2 of 25 crowded runs the write was gone. It killed two of three nodes just after that write, which a rebuild may lose. | The old test was wrong, though the cause is inferred. It is as strict for its purpose, but now reads after the restore where it wrote. |
| `TestQueuesOfOneCertificateAreBoundedTogether` checks the total that is queued ([lanes.md](lanes.md)). | It asserted the rule that starved healthy peers. | Stricter, except that it no longer checks that room returns. |

## Two tests that failed by chance

| change | why it was made | what keeps it as strict |
|---|---|---|
| A hostile peer repeats the registration of its rogue node, and an attack's 4 s count from its first harmful act. | With three suites at once, torture once said "false-handshake sent nothing". The node registered only once, so an election left it without an ID. On a starved machine the 4 s could also pass before the first act. Both causes are inferred. | The guard stays, and fails an attack that has sent nothing after a minute. Honest clients are now timed only once the attack is under way. Second reader: accepted. The attack lasts as long, and the time that is no longer judged has no harmful act in it. |
| `TestRangeIsNotFrozenForAMergeThatDescribesItFalsely` waits until the follower has applied the false entry. | It polled for a state that lasts 145 ms, and could miss it. | It still demands that the entry made the range expect the merge, and watches the other range for the same 2 s. Second reader: accepted. An entry has the same effect on every replica, so the follower has expected the merge too. |

## Changes that came with the fixes of requests to storage nodes

| change | why it was made | what keeps it as strict |
|---|---|---|
| The registers' scans begin at a neighbouring register, and go in either direction ([reverse-scan](bugs/reverse-scan.md)). | They tested the epoch only because a reverse scan's bound was not checked. | A scan that begins inside a range, and ends at a key that a split has taken away, is still refused by the epoch alone. Second reader: accepted. |
| `TestAnUnknownOutcomeIsNeverARegionError` makes its old checks with a rollback, where it used a raw put ([raw-swap](bugs/raw-swap.md)). | It required a raw put's call to fail, which made the stock client repeat the put. | It also requires a raw put's reply to have an error, and no region error. Second reader: accepted. The old demand was the bug. |
| The raw writes of the registers, of the tests in `internal/store`, and of four other tests look at the reply's `Error`. | That field now reports an unknown outcome, and they took it for an acknowledgement. | They treat it as they treated the failed call. Second reader: accepted, on reading the registers' change. |
| The registers have two more clients, which use `rawkv`. | Avoiding that client had hidden raw-swap. | The eight direct clients remain, with their seeds. Second reader: accepted. |

## Tests of old timestamps and of old versions

| change | why it was made | verdict of a second reader |
|---|---|---|
| `TestStockTimestampsRiseWhenCallsHaveDeadlines` ends a deadline at exactly the harmful moment, where 16 callers had random ones ([stock-old-timestamp](bugs/stock-old-timestamp.md)). | A test of an open bug must fail every time. | Sound: the assertion is the same, and a real deadline can take that path. The random workload now runs against the wrapped client. **Its control was lost**, and is restored as `TestStockTimestampsRiseWhenNoCallExpires`. |
| The tests of [lock-search](bugs/lock-search.md) and [gc-stuck](bugs/gc-stuck.md) count blocks, where their first scenes timed real processes with 6 million rows. | Time on crowded cores says little. | **Narrower.** All three first scenes passed once, unchanged. The test of the pace had no successor, and now has one. The separate slots of a search for locks have none. |

## The storage simulator's strained runs

| change | why it was made | verdict |
|---|---|---|
| The seeded runtime's pause for a goroutine that seems to spin is at most 2 ms. | It doubled without limit, so a busy node could sleep through the whole recovery and fail its seed falsely. The faults, limits and seeds of `TestSimulator` are unchanged, and the strained runs are a test of their own. | As strict, says a second reader. A shorter pause gives a node no more time than the limits allow, and a true endless loop still ends at the limit on processor time. |
| `TestCopyOfALeftPartDoesNotDeleteTheLastSpareOfTheRightPart` also waits until the copy is installed ([bugs/skipped-split.md](bugs/skipped-split.md)). | The replica now has the left part's bounds before the copy arrives, so the old wait could end before the step that did the harm. | Stricter, says a second reader. It only adds a wait for the copy, and the assertion is the same. |
| The independent check puts its ballast once more if the outcome is unknown. | A redirected raw write can now get that error from a leader that has just received its range. | The ballast only prepares the scenario, and any other error still ends it. Second reader: accepted, though the error was a fault of the fix, and a redirect should no longer cause it. |
| A strained run that ends with a death kills no node that is still starting. | Such a kill then made the next start unverified, which waits for the dead node. Those runs were meant to have no unverified start. One seed in 2,200 had one. | **Reverted.** The test was right, and had found [killed-while-starting](bugs/killed-while-starting.md). |

## Changes that came with the fixes of a storage node's disk

| change | why it was made | verdict |
|---|---|---|
| The mutant of `TestLargeCopyReplacesLeftovers` quotes `staging.go`, and not `install.go` ([bulk-removal](bugs/bulk-removal.md)). | Another line now clears the way for a large copy. | It is still caught. But the old line stayed, for small copies, and had no mutant any more. **Restored,** with `TestSmallCopyReplacesLeftovers`. |
| `TestOnlyACopyInMemoryIsBoundByMemory` uses a literal 1 GiB. | The bound on a copy in memory is gone, and its constant with it. | As strict: twice that bound was 1 GiB. |
| `TestCatchingUpWithAFullRangeDoesNotStopTheNode` and `TestVoterCatchesUpWithARangeThatCompressesWell` count bytes in one process. | They took minutes with real processes, and the first judged by processor time. | They count the causes. The originals were run once each, and passed. |
| `TestDeleteRangeDoesNotStopTheNodesOfAFullRange` divides its request as a leader does, and judges the costliest command ([delete-range-stall](bugs/delete-range-stall.md)). | The bound is now in what is proposed, and not in how it is applied. | As strict, says a second reader. Its sizes and limit are unchanged, and it judges every command, not only the first. `TestALargeDeleteRangeIsProposedInPortions` shows that a node divides in the same way. |
| In three cases of four, the fault that puts back a new node's empty disk first waits up to 1 s for the lagging node to apply the move. | It stopped that node while it was still in joint consensus, so the two were seldom a majority. The mutant "a disk without replicas is trusted" needed 709 of its 2,000 seeds, and any change of the code draws those anew. | No test had failed, and no judge or limit changed. The old order remains in one case of four. As strict, says a second reader. The wait only aims the fault, and the put-back disk is judged as before. |

## Tests that need `recover` to start a second group

| change | why it was made | verdict |
|---|---|---|
| `TestAnOldMajorityThatIsStillAliveIsFenced` and `TestTwoGroupsAfterRecoverShareNoID` run `recover` on the machine of the member that is cut off ([recover-beside-live](bugs/recover-beside-live.md)). | They ran it from a machine that reached the live majority, which is now refused. Their partitions, workloads, limits and checks are unchanged, and both still fail unless a second group starts. | **As strict.** Only the place of the command changed, and `TestRecoverDoesNotStartASecondGroupBesideOneThatTheOperatorCanReach` covers the old one. |
| `TestARangeThatWasSuspendedWholeServesNoNewTransaction` also asks the old range for a transaction's status ([suspended-range](bugs/suspended-range.md)). | That request told a time which the lease overlooked. | **Stricter.** One check was added at its end, and nothing else changed. Its lock is older than the lease, so only the current time can stop it. |

## A group with few voters waits for `recover`

| change | why it was made | verdict |
|---|---|---|
| `TestAGroupThatIsGrowingByTwoWaitsForBothAfterAPowerCut` and `TestEmptyMembersWithDifferentListsRegroup` end with `meridian recover`, where they required service without it. They require the status that asks for it, and then service and a vote for all five. | They demanded a regrouping in the very state of [two-old-while-growing](bugs/two-old-while-growing.md), which no member can tell from theirs. | Rightly replaced, says a second reader. The old demand was the bug. They ask for less availability, but check the status of every member, and the votes, which they did not. |
| A group storm runs `meridian recover` at its end if a status asks for that, and the best disk really lists too few voters (`stoppedWithFewVoters`). | The same. Faults, limits and seeds are unchanged. | As strict in every other state, says a second reader. The excuse is worked out from the disks, and not from the status alone. |
| The mutant `learners-not-asked` is caught by `TestADiskFromBeforeTheGroupGrewAsksEveryoneInPeers`. | The new rule now guards its old scenario too. | As strict, says a second reader. The same line is broken, and the old scenario still runs. |
| The model's `group/no-demotion-limit` also leaves out the rule about few voters. | With that rule, a group of five that demoted would wait for `recover`, and lose no commit. The limit now serves availability. | As strict, says a second reader. The check starts with five voters, so it still fails only through a demotion. The mutant `demote-in-five` guards the limit alone. |
| The mutant `only-voter-does-not-listen` is caught by `TestAnOnlyVoterWaitsToHearItsLearnersClocks`. | Its first test did not catch it, and still runs. | Stricter, says a second reader. The same line is broken, and is now caught. |
| The mutants of `TestEachMissingRuleIsCaught` run without the floor for a regrouping's term ([members-rolled-back](bugs/members-rolled-back.md)). | With right clocks that floor hides the lack of the rules about terms, which must hold under any clocks. | As strict, says a second reader. The tests that catch them pass with only the floor left out, so none is caught by its lack. |
| In the tests of [killed-while-starting](bugs/killed-while-starting.md), the stand-in coordinator withholds a grant's answer from a process that is killed. | The kill is a cancellation, which the answer could overtake on a busy machine. The start then went on, and the test failed. | As strict, says a second reader. A killed process hears no answer, and the test still fails if the start goes on. The grant is still recorded, and no assertion has changed. |

## A group that grows needs a longer `--peers`

| change | why it was made | verdict |
|---|---|---|
| `growToThree` and `growFromOne` restart the founder with the new `--peers`, and then give it the first one again for its next start. | The third vote now waits for that restart ([outgrown-peers](bugs/outgrown-peers.md)). Their tests meet the same three voters and the same short `--peers` as before. | As strict, says a second reader. The old helpers demanded the very vote that was the bug. They now also check the votes after the restart. |
| `mustAskForRecovery` and the control of `TestTwoOldDisksOfFiveLoseNothingWhileTheGroupGrows` restart the earlier members before they require five votes. | The same, for the fifth vote. | As strict, says a second reader. Service is still required before the restarts, and five votes after them. |
| `TestAFounderOnAnOldDiskDoesNotLeadASecondGroup` waits until the third member is admitted, and one second more, where it waited for its vote. | Its own comment foresaw that. Its fault, limits and checks are unchanged. | As strict, says a second reader. It still fails if the vote is given at once. On a starved machine that second may be too short, but the simulator's test and its mutant do not depend on it. |

## A removal beside a full disk

| change | why it was made | verdict |
|---|---|---|
| `TestAFullDiskCostsNoHealthyMemberItsVote` requires its reservations to be committed, and the mutant `remove-beside-a-full-disk` quotes the new form of its line ([demoted-for-full-disk](bugs/demoted-for-full-disk.md)). | The test made them, and never looked. | As strict, says a second reader: checks were only added, and the mutant takes out the same guard. |

## A change that came with the fix of frozen-neighbour

| change | why it was made | verdict |
|---|---|---|
| `TestMergeThatCannotFinishIsUndone` also tells the source's leader that it made the offer ([frozen-neighbour](bugs/frozen-neighbour.md)). | The test writes the Expect by hand. Without an offer the source would no longer freeze, and the test would pass with nothing to undo. | As strict. The added line gives the source the state that a real offer leaves, and no assertion or wait has changed. |

## Copies that finish

| change | why it was made | verdict |
|---|---|---|
| The transcript `mostly-silent` expects no step for 14 minutes after most nodes die, where it asked for 30. Its first scene revives them after 10. A new scene expects none for 2 hours if they are only cut off. | It demanded the very hold of [large-rack](bugs/large-rack.md). | A second reader agrees: the old scene demanded the bug, and the hold is still required up to `rack_wait`. No scene had nodes return in turn after a longer outage, which hid a regression. A new test has that. |

## Changes that came with the fix of delete-range-half-transaction

| change | why it was made | verdict |
|---|---|---|
| `TestNoStepUncoversAnOldValue` does not count the records of commits that a DeleteRange leaves ([why](bugs/delete-range-half-transaction.md)). | It demanded that they go, which was the bug. Any value, deletion or lock that is left still fails it. | As strict, says a second reader: only records without a value are excused, and every step is still read. |
| `TestPortionsDeleteAllAndSkipTombstones` runs GC before it counts what is left. | The same. Its counts and limits are unchanged. | As strict, says a second reader. Each row has one version, so GC hides no value that was left. |
| `TestAClientGetsPastALockWhoseEndWasLost` loses its commit by deleting it from the database. | It used the bug to lose that commit. | As strict, says a second reader. It reaches the same state, and still requires that the lock came back. |
| The simulated nodes pause a copy whose grant lapses in an outage, and the judge does not count its bytes meanwhile. | The real nodes do so ([copy-grants](bugs/copy-grants.md)). Such a copy used to end, and was not counted either. | A second reader agrees: a paused copy sends nothing, and is judged in full again once it resumes. The room that its file takes meanwhile is not judged. |
| The mutant "throttling of an adopted copy" is caught by the new `TestFailoversDoNotStarveCopiesThatHaveNoRoomToGrow`. | In its old scene, which is unchanged, an adopted copy now always has room for a slot's rate. | A second reader agrees: the edit and the harm are the same, and the mutant is caught. |
| The judge of budgets leaves huge copies, and those whose learner is 10 minutes old, out of the bytes in flight of targets, racks and the cluster. Rates, and senders' bytes, are judged as before. | P6 now counts them for a share ([thief-holds-repair](bugs/thief-holds-repair.md)). | Weaker for those copies. A second reader confirms that it is weaker, and that the old judge was not wrong: the promise changed. It leaves such copies out altogether, where P6 counts them for a share. Other copies are judged as strictly. |

## Changes that came with the fixes for stolen certificates

| change | why it was made | verdict |
|---|---|---|
| In `TestAGatewayTakesNoTimestampFromARevokedMember` the cluster has a relay, and the thief also answers polls, and sends a list that revokes the honest members ([revoked-member](bugs/revoked-member.md)). | The test of a relay shares that thief. No assertion has changed. | Second reader: stricter, since the thief does more. The old test was not wrong. |
| The thief of `forged_messages_test.go` and `random_messages_test.go` makes up its replicas within a range that it shares with the node, and no longer in one that the node lacks ([unordered-copy](bugs/unordered-copy.md)). | Its copies would all be refused, and the tests could not fail. `followerOf` now fails if its copy is refused. No assertion has changed. | Second reader: as strict. The old tests would have passed without reaching their targets, and a control shows that the new copies are installed. |
| `TestOneStoreCertificateCannotCutEveryOtherNodeOffFromTheCoordinator` no longer reads the ranges in which the thief has replaced a replica, at most 5 of 36. | The thief shares those, and must now ruin them to place its copies. Its control failed for that reason. Without the fix of declared-size it still fails. | Second reader: as strict for its bug, which stops all of a node's ranges. The old form counted damage that the threat model allows. |
| The mutant "two changes of members are deferred" quotes the new form of its line ([false-leader-stall](bugs/false-leader-stall.md)). | The line has changed. A further mutant removes the new check. | Second reader: as strict. It removes the same call. |
| `TestOneStoreCertificateCannotFillAnotherNodeWithSplits` in `internal/store` sets `peersMayLie` ([split-flood](bugs/split-flood.md)). | The limit holds only under TLS, where a certificate can be stolen. Its load and its bound have not changed. | Second reader: as strict for a stolen certificate. Without TLS the old test demanded what nothing promises. |

## A change that came with the fix of slow-flicker

| change | why it was made | verdict |
|---|---|---|
| The transcript `sick` was recorded again ([slow-flicker](bugs/slow-flicker.md)). | Leaders come back 15 s later, so five nodes end with one or two more or fewer of them. The sick node still has none. | As strict, says a second reader: it is still compared exactly, and no command or wait changed. The old one was not wrong, but recorded the old timing. The leaders still add up to 900, and range from 110 to 114, where it was 110 to 115. |

## A restored cluster's first range

| change | why it was made | verdict |
|---|---|---|
| `TestTheFirstStorageNodeJoinsARestoredCluster` runs the command that the node and `status` must name, before the same minute begins ([first-node-after-restore](bugs/first-node-after-restore.md)). It also requires that the node joins, and serves nothing, before that. | It demanded that an empty node serve every key with no word from the operator. `TestAnEmptyNodeHidesNoDataFromARestoreThatIsOlderThanAllOfIt` shows the coordinator the same backup and the same node, and there that is a wrong answer. | Right, says a second reader. It is weaker in that it needs a command, whose 45 s lie outside the minute, and stricter before that. The old test was wrong: no process can tell its case from the one in which serving hides data. |

## A change that came with the fix of suffixed-bound

| change | why it was made | verdict |
|---|---|---|
| The tests in `merged_leftover_test.go` and `pendingsplit_test.go` split at `boundAfter`, and not at an encoded key and one more byte ([suffixed-bound](bugs/suffixed-bound.md)). | A node now refuses such a bound. The keys keep their order, and no fault, limit or assertion has changed. | As strict, says a second reader. Another author had made the same change independently. |

## Changes that came with the fix of unmounted-witness

| change | why it was made | verdict |
|---|---|---|
| `TestAStandInDoesNotAccountForItsPredecessor` replaces `TestAStandInThatIsHeardAccountsForItsPredecessor` ([unmounted-witness](bugs/unmounted-witness.md)). | The old test demanded the bug. | As strict, says a second reader, and the old test was wrong. The new one goes through a whole leader. It displaces the node in this generation, where the old one began from an earlier displacement. The code for that case is deleted. |
| `TestAWitnessIsNotGivenUpWhileAnAccusedNodeWaitsForIt` no longer asks when a stand-in ends the wait. | It never does now, and the function that the test called is gone. | As strict, says a second reader. Its checks of removals are unchanged, and the row above covers stand-ins. |

## Changes to the check of every promise

They are described in [the record of its runs](runs/promise-check.md).

| change | why it was made | verdict |
|---|---|---|
| A write to a register that is still on its way when the record ends is recorded, with an unknown outcome. | A read of its value looked invented. | As strict, says a second reader, and the old check was wrong. The write is recorded with its true start, and an acknowledgement is judged as before. A value that nobody sent is still caught. |
| In `restore-dead-node` the operator gives the `node remove` that `status` prints. | The ranges now wait for the dead node ([restore-before-rebuild](bugs/restore-before-rebuild.md)). | Weaker in one respect, says a second reader, and the old scenario was not wrong. It required service with no operator, which release 0.1.0 promised and that fix gave up for safety. The new one is right for the present promise, and also requires the advice and the repair. No scenario requires the old promise any more. |
| In `outgrown-peers` the operator restarts the members with the new `--peers`, if the group is not complete after a wait. | The last new member now gets its vote only then ([outgrown-peers](bugs/outgrown-peers.md)). | As strict about timestamps, says a second reader. The scenario is new. Servers that give the vote without a restart meet the original fault, and the founder may still answer nothing. It does not require that a group grows without a restart, which is the cost of that fix. It restarts whatever the group lacks, so it would miss another cause of a late vote. |
| The judge `P1/clock` skips timestamps from the moment that most clocks are stepped. | Timestamps then follow no true clock, and none is promised. | As strict in every earlier scenario, says a second reader: only `all-clocks`, `slow-clocks` and `slow-reboot` open that window. Uniqueness and order are still judged there. The window never closes, so those three would miss a jump far beyond the step. |

## A change that came with the fix of cut-and-dead

| change | why it was made | verdict |
|---|---|---|
| `TestRangeIsRepairedBesideANodeThatIsCutOffFromTheCoordinator` has a fifth case, with TLS ([cut-and-dead](bugs/cut-and-dead.md)). | Only then is a confirmation signed. The other cases have not changed. | As strict, says a second reader: the limits and the four old cases are the same. |

## A second change to the hostile peers

| change | why it was made | verdict |
|---|---|---|
| A rogue node keeps its ID when it repeats its registration. | Torture again said "false-handshake sent nothing", after one node had tried to register for a whole minute. If the first answer is lost, every new ID is refused for a duplicate address. That fits the run, whose logs were not kept. | The guard, the faults and the limits are unchanged. A second reader agrees that it is as strict, and that the old loop was wrong: `admit` refuses a new ID at a taken address, and accepts the same ID again. That this caused the failed run is likely, but not shown. |

## A change to the scenario held-repair

| change | why it was made | verdict |
|---|---|---|
| Before it kills the node, `held-repair` waits until the layout has lasted 12 s and no move is in flight. It used to sleep for 5 s. It now also requires that no range's replicas change at all, where it only counted the dead node's. | Maintenance does not stop balancing, and [a move that met the kill](runs/promise-check.md#held-repair-in-run-3) rightly dropped the dead replica. | A second reader, who read it and did not run it, agrees that the old wait was wrong, and that this is as strict. The faults, `repair_wait`, the hold and the old comparison are the same. The new one also catches a repair that has only added its learner. No scenario now has a move in flight as a node in maintenance dies. |

## A change that came with the fix of withheld-vote

| change | why it was made | verdict |
|---|---|---|
| The mutant for `TestFiveReplicasOutliveALostLeaderAndARolledBackFollower` quotes `state.isAheadOf(last)` ([withheld-vote](bugs/withheld-vote.md)). | The comparison that it switches off has moved into that function. It is still caught. | As strict, says a second reader: both edits make the condition false, the old text is gone, and the test fails with "lacks the write". |
| `TestAnOnlyVoterStopsWhen…`, `TestTheGroupOutranksAFounder…` and `TestTwoLeadersUnderOneFenceBothStop` excuse only what happens until a second after the two sides meet, and are then judged for 3 s more. | They erased the checker's violations as their last step, so nothing showed that the harm ended, and one harm had no marked test. | Stricter, says a second reader: 3 s are now judged for every promise, where nothing was. Two checks of the final state come 1 s later. But the line that `excuse` logs was taken for the failure of two mutants, so that `TestEachMissingRuleIsCaught` failed. That is mended. |
| `TestARebuildOfOtherKeys…` writes after the restore again, and waits until that write has reached the survivor. | An earlier change had made that write a read. | A second reader agrees. It is as strict as at first, and the wait removes only a loss that a rebuild is allowed. |
| Each mutant names the failure that it causes. | Any failure used to count. | Stricter, says a second reader. No pattern matches a build error, a timeout or a bare failure. The loosest are `P\d`, which any broken promise of the simulator matches, and "no answer within", which a group that never started would match too. They name a kind of harm, and not its place. The simulator repeats exactly, and passes those seeds without the edit. `states-always-whole` failed by chance, since only the first complaint was read, and its subtests end in any order. Any complaint may now name the harm. |
| The mutant `recovery-leaves-no-list` switches off `listsWithVoters` ([outgrown-peers](bugs/outgrown-peers.md)). | The special case that it quoted has gone. | As strict, says a second reader. The same test catches it, by a broken promise. The call in `Recover` itself has no mutant. |
| The mutant `remove-the-absent-beside-a-full-disk` is caught by `TestARemovalWaitsForASlowDisk…` ([removal-as-disk-fills](bugs/removal-as-disk-fills.md)). | The empty entry now prevents its old harm too. | As strict, says a second reader. It now shows only that the refusal comes early. Its old test still runs, and `remove-without-a-probe` shows the old harm. |
| `TestAMemberWhoseLogHasForkedRejoins` also requires that the member resigns within 200 ms ([diverged-member](bugs/diverged-member.md)). | Its mutant simulated a flood of messages for over a minute. | Stricter, says a second reader. One line was added, and every earlier check remains. The 200 ms are simulated, so the new condition cannot fail by chance. |

## A change between the runs with full ranges

| change | why it was made | verdict |
|---|---|---|
| `TestFullRangesGoThroughRestartsRepairsAndDeletions` repeats a `DeleteRange` whose outcome is unknown. Its workload was cut for one run, and has been put back ([the runs](runs/full-ranges.md)). | Its first run failed on that answer, which the documents allow. Every row is still read back, and every deleted one must be gone. | As strict about data, says a second reader, who read it and did not run it. Any other error is final, the repeats end after 5 minutes, and the rows count as deleted only after a success. The old test demanded more than the documents promise, though only since [raw-swap](bugs/raw-swap.md) made that answer a cost. It no longer notices if that answer [becomes common](bugs/delete-range-refused-per-range.md). No recorded run has repeated a request, or passed with the full workload. |

## A change that came with the work on planted-write

| change | why it was made | verdict |
|---|---|---|

## A change that came with the fix of unended-request

| change | why it was made | verdict |
|---|---|---|
| `TestLargeCompressedRequestsNeedPermits` calls `finish` after the codec, and also checks what was decoded. | The wait has moved there ([unended-request](bugs/unended-request.md)). | As strict, says a second reader: the same two checks of waiting, and one more. The old test required a wait in the codec, which was the bug. |

## A change that came with the second reading of rebuild-unnamed-node

| change | why it was made | verdict |
|---|---|---|
| `TestARebuildGivesUpNoUnnamedNodeThatMayReturn` asks for its new plan without naming nodes. | It required that a plan for two named nodes add the third and accept its total loss, which [lost every write](bugs/rebuild-unnamed-node.md) under `--yes`. Its other checks are the same. | A second reader agrees. The old test required the harmful plan. The new one keeps every check, and `TestAPlanForNamedNodesEmptiesNoKeysOfAnotherThatMayReturn` requires that the old request is refused. |

## A change that came with the work on long-repair-wait

| change | why it was made | verdict |
|---|---|---|
| `TestPackedAndPlainReportsSayTheSame` reports a down time of 2^40 s, and expects 2^32 - 1. It used to report 2^20 s, and expect 65,535. | The old limit was [the bug](bugs/long-repair-wait.md). | A second reader agrees. The old test fixed the wrong limit, and the new one is as strict. It still checks that a time above the limit stops there. |

## A change that came with the fix of foreign-revocations

| change | why it was made | verdict |
|---|---|---|
| `TestARelayIsSeldomAskedForTheList` gives `Watch` a cluster ([foreign-revocations](bugs/foreign-revocations.md)). | `Watch` has a new argument. Nothing else has changed. | As strict, says a second reader: the hour and the bounds are the same. The old call no longer compiles. |
| `TestIgnoringTheThiefIsEnoughToRestoreAfterItHasPlantedAWrite` has lost its mark, and is heavy ([planted-write](bugs/planted-write.md)). Its body is now shared with a marked test that stops the member first. | It passes, but only if the node asks the oracle within its wait of 2 s, which a crowded machine cannot promise. Its steps and its wait are unchanged. | As strict: it now has to pass, with the same steps. CI runs it with the heavy tests. |

## A change that came with the work on stolen-secret

| change | why it was made | verdict |
|---|---|---|
| `TestARevokedMembersSecretProvesNothing` has lost its mark ([stolen-secret](bugs/stolen-secret.md)). | It passes. Its steps are unchanged, and a new marked test shows what is left. | As strict: only the mark has gone, so it now has to pass. |

## A change that came with the work on false-lock

| change | why it was made | verdict |
|---|---|---|
| `TestAFalseLockUndoesNoCommitInOtherRanges` has lost its mark, runs under TLS, and is heavy ([false-lock](bugs/false-lock.md)). Its transaction has a third key, for a test that shares its body. | Nodes check outcomes only under TLS. Without it there is no certificate to steal, and anybody may write any key. With the check switched off, the changed test fails as before. | As strict, says a second reader, who also saw it fail with the check switched off. The false reply and the final checks are the same. The old test staged a thief where the threat model has none. |

## Changes that came with polls through tunnels, and with endorsements

| change | why it was made | verdict |
|---|---|---|
| `TestAGatewayThatReachesOnlyRelaysLeavesAStolenSecret` has lost its mark ([stolen-secret](bugs/stolen-secret.md)). | It passes. Its steps are unchanged, and a new marked test shows what is left. | As strict, says a second reader. Only the mark and its comment went, so a forged proof now fails the test. |
| `TestAGatewayThatReachesOnlyARevokedMemberTakesNoTimestamp` has lost its mark, and runs in parallel ([revoked-member-alone](bugs/revoked-member-alone.md)). Two of its helpers were split. | It passes. Its steps are unchanged, and a new marked test shows what is left. | As strict, says a second reader. The thief gives the same answers, and the final check is the same. |

## Changes that came with the second reading of reads that are passed on

| change | why it was made | verdict |
|---|---|---|
| `checkOldCommitTimestamp` and `TestAnOldCommitTimestampLosesNoUpdateInAnotherRange` install their oracle before their first commit. A function of the second has become a shared helper. | The race detector failed the first: the commit of a secondary key, which goes on in the background, read the oracle while it was replaced. The oracle gives no old timestamp until it is offered one, so the steps are the same. | As strict, say two second readers. The old tests did race with their own first commit, which is offered no old timestamp. No check has changed. |
| `plantRoute`, the body of the two tests of [planted-route](bugs/planted-route.md), is given its thief and returns its clients. Its other key now lies after the thief's range. | The tests of [foreign-pairs](bugs/foreign-pairs.md) share it, and need a key that a scan reaches later. The false route covers all keys, so the two tests check what they did. | As strict, say two second readers. The old body was not wrong. The thief still has no replica of the other key, and tells the same lie unless `addsPairs` is set. |
| The first half of `TestGetStoreCallsARemovedNodeDestroyedAndNoTombstone` has become the helper `drainSixth`. In `internal/store`, the fake coordinator can refuse a drained node, and a host can be allowed to exit as removed ([tombstone-returns](bugs/tombstone-returns.md)). | New tests share them. No step or check has changed, and both additions are off unless a test asks. | As strict, says a second reader. The old test was not wrong, and keeps every step and check. Any other host that exits as removed still fails its test. |
| `TestALookupLeavesADeadAddressForABusyOne` and `TestHedgesDoNotOverloadASlowGroup` run on one thread under the race detector. | The first crashed the detector in a quarter of its runs. Go 1.26 shares one state of the detector between all threads that fire a timer at once in simulated time. Five lines with only `time.NewTimer(0)` crash it too. Steps and limits are the same, and nothing changes without the detector. | As strict, says a second reader. The bodies are the same, time is simulated, and the detector goes by order and not by overlap. No test in that package runs in parallel. The crash was not repeated. |
| The helper `fillReplica` in `internal/store` ingests all of a copy's tables ([copy-index](bugs/copy-index.md)). | A copy may now have several. No check has changed. | As strict, says a second reader. The old helper would have ingested only the first table of several. |
| `wantRetired`, the last check of three tests in `internal/store/retire_test.go`, no longer wants the directory to exit after a restore. It wants it to run as the same node, to say that it has retired, and to take no replica when it is sent one. The fake coordinator counts only a shutdown as retirement ([retired-witness](bugs/retired-witness.md)). | The exit was the bug. What stock clients need is that the node holds nothing. | As strict, says a second reader. The old check demanded the refusal that let old data be served. The new one sends a copy, and so tests what stock clients need. It did not cover a second restore, which now has a test. |

## Changes that came with second words that lapse

| change | why it was made | verdict |
|---|---|---|
| The helper `impersonateWith` returns a function that stops its thief ([revoked-member-alone](bugs/revoked-member-alone.md)). | A new test gives the address back to the member. The thief's answers are the same, and no other test stops it early. | As strict, says a second reader. The old helper was not wrong. The other tests' thieves run until the test ends, as before. |
| `answerOnePoll` in `client` passes its answer to a new helper ([lapse-with-old-members](bugs/lapse-with-old-members.md)). | A new test needs another answer. This one's bytes are the same. | As strict, says a second reader. The old helper was not wrong. Its one earlier caller is unchanged, and gets the same certificate, answer and closed connection. |
| The body of `TestAReverseScanOutlivesAMergeIntoTheFirstRange` has become a helper that takes options for its client ([reverse-scan-first-range](bugs/reverse-scan-first-range.md)). | The test of a guarded client shares it. No step or check has changed. | As strict. Only the client is closed later. |
| `cutOffWhole` in `internal/lab/checks/safety` writes along the cached route just before its cut, and no longer after it ([suspended-range](bugs/suspended-range.md)). Its old form is `cutOffAll`. `TestOneRunningClockStopsAWholeRange`, `TestOneFastClockDoesNotEndARebuildsWaitEarly`, `TestARangeThatWasSuspendedWholeServesNoNewTransaction` and `TestARangeThatWasSuspendedWholeAnswersNoStockClient` now start their spare node after the cut. `TestARangeThatWasSuspendedWholeDoesNotServeBesideTheRebuiltOne` has lost its mark. | The helper required a raw write from a range that reaches neither the coordinator nor the cluster's other node. That is just what a range sees on waking after a rebuild, so no safe node can give it. P8 speaks of an outage of the coordinator only. With no other node at the cut, the four tests keep the write after the cut, and the new rule cannot pass them in place of the safeguards that they are about. Only the unmarked test goes without that write. | As strict on safety, says a second reader, but **it demands less service**. With the outsiders' rule taken out, the unmarked test fails with its lost write, and the two of the four that were run still pass. The unmarked test was wrong, since no node could pass both its write and its check. The other four were not: they passed, and the documents of 0.1.0 did promise 40 s to a node that is cut off from the coordinator. With a spare node their old form now fails at the write after the cut. That is a cost of the fix. |

## Changes to the outside check, in run 9

| change | why it was made | verdict |
|---|---|---|
| `total-loss` lets three nodes that reach no other server refuse requests at once. It demands 40 s of service only if they serve a write that was sent over 5 s after the cut. Its control now requires that they served until the cut, and were still asked once the new range had answered. | Promise 51 is about an outage of the coordinator, and no promise named that finding of this scenario. **On this point the scenario demands less.** The judges of rivals, of the wait and of the lease's end are the same, and three other scenarios demand the 40 s in an outage. | **Not as strict**, says a second reader, who read it and did not run it. The old demand was in the documents of 0.1.0, though not in promise 51. But it cannot be met together with `suspended-ranges`, so safety wins. The three nodes now stop at once, so this scenario no longer tests the end of a lease. `long-outage` and the tests that use `cutOffAll` do. **Another reader, later:** The old demand was wrong. Those nodes see just what they see on waking in `suspended-ranges`, where P4 forbids an answer, and P8 promises the 40 s only in an outage of the coordinator. But the replacement was weaker than it had to be: it allowed either outcome, and no rebuild ran beside a lease that was in use. It now forbids any answer after the cut. The new `lost-cluster` keeps the old fault and the 40 s, where there is no other node, and `unheard-ranges` demands them where three of six reach all but the coordinator. Both fail on servers that ask the coordinator for every request. |
| `gather` lets the planner run for a second if a move has stood still for 10 s, as `gatherHalves` did already. | In run 9, an election left a range with four voters while the planner was paused, and `cut-and-dead` never reached its fault. No judge or fault has changed. | As strict. The planner runs only before the fault, and is paused again. All ranges are then checked to be in place, which they were not before. |
| `TestATransactionThatStartsAtZeroIsNotToldThatAKeyIsMissing` is left out of builds with the race detector ([timestamp-without-time](bugs/timestamp-without-time.md)). | It provokes a data race in PD's client on purpose, and the detector then failed about 30 other tests. `make test` runs it unchanged. | Sound. With the tag taken out, the detector reports 20 races, and both sides of each are in PD's client, so the test could not pass there. Without the detector it runs, and checks what it did. |

## Changes after a run on a starved machine

[flaky-tests.md](flaky-tests.md#on-a-starved-machine) has the failures.

| change | why it was made | verdict |
|---|---|---|
| `TestHungNodeAndItsCloneAreNotBothMajorities` lets the original's side answer nothing, but only if the original has logged that the clone's grant failed its stamp check. The key must then hold the old value or one of that side's. | After a freeze of over 3 s it demanded what [node-memory-rolled-back](bugs/node-memory-rolled-back.md) forbids. Faults and times are the same. After a shorter freeze no check fails, and it demands all that it did. | The old demand was wrong, says a second reader, but alone the test is **not quite as strict**. With 5 s more of freeze, the side answered only when the check of later grants was removed. Mutants were run 3 times at each freeze. A clone that trusts its disk fails the test at both. With no ban check, or one that never passes by the coordinator, it fails at the usual freeze and passes at the long one. The excuse does not ask why a check was made, so a needless one after a hand-over now passes too. `TestCutOffLeaderHandsOverARangeWithADeadNodeEarly` fails for that. A limit on the freeze would not mend it, since the usual 2.3 s is already near the silence. |
| `TestMemberReplaceCanBeRunAgainFromAnyStep` repeats the removal in its set-up while too few voters are up. | That refusal is right if the other voter is late. Any other error fails at once, and the commands under test still get one try. | As strict, says a second reader. The old set-up was wrong to take that refusal for a fault. One that lasts still fails the test, and every check is the same. |
| `TestOneStoreCertificateCannotKeepOtherNodesFromJoining` gives each call the usual two minutes, and not all of them together. | That limit is meant to catch a system that is stuck, and it measured the disk's speed. The checks are the same. | As strict in what it is about, says a second reader. Every refusal is judged as before, and a call that is stuck still fails. It no longer bounds the total time, which nothing promises. |
| `TestWholeRangeServesWithoutTheCoordinator` waits until every node holds a lease before it cuts them off. | It failed once on two cores. Its set-up waited only for the range's report, and a node that has had no heartbeat accepted must answer no probe. That did not recur in 48 set-ups. | As strict, says a second reader, and the old set-up was wrong. With a follower's first heartbeat delayed, it sticks in the same state: writes are applied but not acknowledged until the leader's lease ends, and then the log rests (at 22, and at 20 in the failure). The new one passes with that delay, and 25 times without. The range is on all nodes, so it has no outsiders to wait for. |

## Changes that came with the last fixes of 0.1.1

| change | why it was made | verdict |
|---|---|---|
| `TestARebuiltDeleteRangeIsMarkedOrNotSent` clears the guard's list of lost deletions before each try. | It required another call's equal `DeleteRange` to go unmarked after a failed one, which was [late-first-try](bugs/late-first-try.md). | A second reader found it as strict, but for the one demand that was the bug. Its checks are the same, and still show that a call keeps its own mark. A new test covers the mark across calls. |
| The marked `TestARestoreUnderSlowClocksEverywhereKeepsTheOrder` checks the clocks as the command does, and they are a minute behind, not an hour. | The command now refuses the old case ([restore-slow-clocks](bugs/restore-slow-clocks.md)), so the test must show what is left. It fails with the same message. | As strict, says a second reader. The judge is the same, and smaller skew is the harder case: the clocks read 2 s past the backup, so no rule could refuse them. A refusal would fail the test with another message than the marked one. The old case is now required to be refused, on real processes. |
| `TestRangeThatIsWrittenDuringItsCopyIsCopiedOnce` repeats its order for the slow copy after each write. | A planner renews its grants, and the test did not. If its writes took over 30 s, the node rightly ended the copy ([the runs](flaky-tests.md#on-a-starved-machine)). The writes, the rates and the checks are the same. | A second reader found it as strict: the repeated order names the same learner and rate, so a second copy would still be counted. |
| `newForger`, the set-up of the tests with a stolen store certificate, waits until no move is under way before it reads the routes. | Probably: it took the routes for lasting, though a pause lets moves finish. Before a late pause the planner gives the thief a replica of range 12, which the set-up would then take to share with store6. If the thief is killed as a learner, the node may rightly come to refuse it. That move was seen, but the refusal was not reproduced. | As strict, says a second reader. No attack, check or limit has changed, and the count of moves is not cached. The old set-up was wrong to read routes that a move could still change. Whether that caused the failure is not shown. The eight tests of `forged_messages_test.go` were run once, and passed. |
| If the moves of its set-up miss, `stranger` lets the planner run until the cluster is healthy, and gathers the ranges again, before its next try. | In run 10 an election left a range with four voters, and the set-up waited for health with the planner paused. With the leader killed amid a move, the old set-up stuck in the same way in one run of three. The new one passed five such runs, in which no fourth voter stayed, and three in which every range was given one. | A second reader found it as strict: each try still begins with the ranges gathered, and must leave the same layout. No fault or judge has changed, and the planner is paused again before the fault. |
| `TestEtcdsClientKeepsTheRelaysWhomeverItAsks` is marked as expected to fail. It and `TestEtcdsClientKeepsRelaysThatAreNotTrusted` wait until every node knows the relays, and then judge one list from each node that they ask. | Its fix caused a wrong answer, and was undone ([etcd-foreign-cluster](bugs/etcd-foreign-cluster.md)). Waiting for the right list would take two minutes to fail. | A second reader found the checks as strict: they judge one answer, by its URLs. The mark is a real loss, and stands for an open bug. The same lists are demanded. |
| `TestAStockClientOutlivesOneOfItsTwoRelays` and the tests of steering read the frontend's address from a URL that has a user name. | That URL now names the cluster ([http-foreign-cluster](bugs/http-foreign-cluster.md)). | A second reader found them as strict. The first now demands the cluster's ID too. No check was changed. |
| `TestQuestionsAboutAStalledRangeHoldUpNoOthers` has lost its mark, and is now heavy. | [Its case](bugs/questions-behind-stall.md) is fixed, and it keeps 64 callers busy for 10 s. | As strict, says a second reader. Its body is the same, and CI runs the heavy tests. |
| `TestARestoreIsRefusedWhileTheClocksAreBehindItsBackup` expects other words in the refusal. | `recover` now gives [that message](bugs/restore-slow-clocks.md) too. | As strict, says a second reader. |
| The helper `delete` in `stockclient/writes_test.go` takes several keys. | The test of [a slow batch](bugs/late-first-try.md) needs them. | As strict, says a second reader. Its other callers pass one key, and send the same request as before. |
| `TestASnapshotThatIsMovedBackSeesNoLaterCommit` has lost its mark. The scene of `TestADeleteRangeThatSucceedsHasDeletedItsKeys` is now a helper. | [One bug](bugs/snapshot-keeps-outcomes.md) is fixed, and the fix of [the other](bugs/delete-range-not-done.md) is tested with the same scene. | As strict, says a second reader. No step or check was changed. |
| `TestAnExpiredBatchGetHoldsUpNoLaterRead` has a client that is not wrapped, plays its scene 256 times and not 64, and waits 20 s for a read and not 5 s. | [Its bug](bugs/async-batch-get-hangs.md) is fixed for a wrapped client, which a new test shows with the same scene. | As strict, says a second reader. The bug blocks a connection for good, so no longer wait can hide it, and more rounds find it more surely. |
| `TestADrainDoesNotSucceedForANodeThatARestoreForgot` has lost its mark. | [Its case](bugs/drain-outlasts-restore.md) is fixed. | As strict, says a second reader. Its body is the same, and it fails without the fix. |
| `TestAReadErrorUnderTLSDoesNotHaltAReplica` has lost its mark, and demands that the node's disk has failed with the injected error. Its disk now comes from a helper. | [Its bug](bugs/read-error-halts-replica.md) is fixed. | Stricter, says a second reader. The old check also passed if the error was swallowed, or if the replica was halted as well. That reader then moved the disk's set-up, unchanged, into the helper. |
| In one strained run of eight, the node that stays dead now dies as the storm begins. `TestSimulatorUnderStrain` has 120 seeds, and not 100. | `TestStrainedSimulatorCatchesMutants` passed by luck: [it needed a scene that was too rare](flaky-tests.md). | Sound, says a second reader. The old test was wrong: it could fail with no fault in the product. No check or limit is looser, and about 105 seeds still have the old workload. One scene is thinner: a power cut and a later death now get about 15 seeds, and not 25. The seed that catches the mutant passes without it. Three of 1,000 fresh seeds failed in the new scene, for [a bug that is now fixed](bugs/forgotten-attestation.md). |
| `TestRecoveryNeedsNoGuessedHighestIDAndDoesNotLeaveTimeToTheWallClock` demands that its restore is refused, and then gives `--accept-slow-clocks`. | It required a restore to go on under clocks an hour behind a stored write, which [can repeat timestamps](bugs/restore-slow-clocks.md). Its faults and its checks of the floors are the same. | As strict about safety, says a second reader. The flag only skips the refusal, so the floors are worked out and judged as before, and the drill fails if the refusal is taken out, or if the stored writes are left out of the floor. It no longer shows that such a restore needs no word from the operator. No promise says so, and 64 forbids the repeated timestamps that going on can cause. |
| `TestPDsHTTPClientUsesNoOtherClusterAtAMembersAddress` has lost its mark. | [Its case](bugs/stock-reused-address.md) is fixed. | As strict, says a second reader. Its body is the same, and it fails without the fix. |
| `TestARebuildLetsNoTransactionCommitThatWasRolledBack` has lost its mark, and takes the new refusal of its commit for an answer. | [Its bug](bugs/rebuild-revives-transaction.md) is fixed. It would have repeated that commit until its deadline. | As strict, says a second reader. Only that one message ends the repeats, and an acknowledged commit is judged as before. |
| `TestLateLocksAreRemovedAlthoughNoResolverIsToldOfARollback` makes its five locks before it meets any, and its scan ends before the lock that the write is to meet. | [It raced with the collector](flaky-tests.md). | As strict, says a second reader, by reading alone. Each of the five requests still meets only its own lock, since a node removes only the locks that a reply would show, and without its new bound the scan would take the write's. The old test was wrong: nodes learn a safe point up to 2 s apart, so the second range could collect a rollback record between two prewrites, and then had to refuse the next. |
| The storage simulator's judge keeps suspecting a disk while the run that a clone had superseded goes on. The next damage waits for as long. | It called an old disk intact, in 1 of 1,000 fresh strained seeds. A hung node woke after its clone had acknowledged 125 writes, and the simulated operator destroyed the clone. A peer then rightly exposed the original, and the judge failed the run for P7. With the change, that seed runs alike until then, and passes. | Sound, says a second reader. The old judge was wrong, since that disk did lack acknowledged writes. Suspicion excuses only that one site's exit or new node ID, and after its next start the old rule applies again. No check of answers or data changes. The case arose for none of 172 clones in 200 fresh seeds, so hardly any damage is put off. That reader did not replay the failing seed. |

## Changes that came with counting names, and with each member's own secret

A second model has read the table, and the tests in `own_secret_test.go`. It found no successor less strict. It did not compare the others line by line.

| change | why, and what succeeds it |
|---|---|
| `TestAGatewayThatIsGivenOnlyARevokedMemberTakesNoTimestamp` has lost its mark. The thief in `impersonate` now names its cluster. | [Its bug](bugs/revoked-member-alone.md) is fixed. An answer that names no cluster is now ignored, which would have made the thief harmless. |
| `TestAMemberWithNoListCountsForItsAddress` has gone. | It demanded the rule that was the bug. `TestOneNameIsASecondWordOnlyIfTheOperatorSaysSo` demands it only with the option. |
| `TestMembersThatNameNoClusterAreStillHeard`, `TestOldMembersRenewAWordThoughTheClusterIsUnknown`, `TestARouterPollsEveryListedMemberForASecondWord`, `TestARouterGoesOnPollingAnOldMemberAfterAnUpgradedOneHasDied`, two cases of `TestASecondWordIsRenewedThroughOrdinaryFaults`, and the marked `TestASteeredURLIsSpeltAsTheFirstReleaseSpellsIt` have gone. | They ran beside members of 0.1.0, which this release does not. The case "beside a refusal" of `TestASecondWordLapsesWhenOnlyAThiefIsLeft` demands that such a member counts for nothing. |
| Tests with a group of one under TLS, or with one stand-in for all members, and the shared name in `TestTheThiefIsRefusedAndItsListUndoneInEveryOrder`, give the option for a lone member. The tunnel in `TestASecondWordIsSoughtAgainThroughARelay` leads to two members in turn. | One name is no longer enough without it. Their checks are the same. |
## Members that are put back with their memory

`TestAMemberThatIsPutBackWithItsMemoryLosesNoCommit` was marked as a known bug, and demanded what [no server can do](bugs/memory-rolled-back.md).
Its successors in `internal/lab/sim/groupsim` are `TestAMemberThatIsPutBackWithItsMemoryRepeatsNoTimestampIDOrFence`, which also puts the
clocks back, and `TestEveryLeaderStartsAboveTheIDsThatItsLogMayLack`. `TestAProcessWhoseVMIsPutBackExitsAndStartsAsAfterAReboot` has the case in which
no commit is lost. A second reader, a model, finds the successors as strict about timestamps, IDs and fences. They had dropped one case, in which the
member's process restarts, and that [hid a bug](bugs/restart-hides-terms.md).

## Changes that came with refusing raw writes

A second model has read the table, and the successors for a killed leader, a swap, a late write and a deletion. They are as strict, except that they allow
`ErrUndetermined`, as the client's contract does. The two rows in bold are weaker, as they say. It did not read the other successors. [The decision](every-write-has-a-timestamp.md) says how their strictness was tested. No limit,
timeout or seed was changed. "The refusal" is `TestAWriteWithoutATimestampIsRefused`, with its seven mutants.

| change | what succeeds it |
|---|---|
| The shared routines of `internal/store`, its simulator, `safety`, `drill`, torture and the registers wrote and read raw keys. | They keep their names, and run transactions of one key through `internal/lab/onekey`. The registers' two `rawkv` clients are now `client/txn`. |
| `TestARawPutIsNotAppliedTwiceWhenItsLeaderIsKilled`, `TestARebuiltRawBatchUndoesNoLaterWriteAfterALostAnswer` (marked), `TestARebuiltRawBatchUndoesNoLaterWriteAfterItsAnswerWasDropped`, `TestAGuardedClientDoesNotRepeatABatchWhoseAnswerWasLost`; in `internal/store`, `TestAResentRawWriteUndoesNoLaterWrite` and the three `TestARebuilt...UndoesNoLaterWrite...` | The refusal, and `TestAWriteIsNotAppliedTwiceWhenItsLeaderIsKilled`. |
| `TestASwapThatWasAppliedIsNotReportedAsRefused`, `TestARawSwapThatTookEffectIsNotReportedAsRefused`, `TestARawSwapIsNotAnsweredWronglyWhenItsLeaderIsKilled` | `TestASwapThatTookEffectIsNotReportedAsRefused` and `TestASwapIsNotAnsweredWronglyWhenItsLeaderIsKilled`. |
| The three `TestAFirstTryIsRefused...` (two marked), `TestALateCopyOfADeleteRangeDestroysNoLaterCommit` | The refusal, and `TestALateWriteUndoesNothingAfterItsKeyWasRead`. |
| `TestADeleteRangeThatSucceedsHasDeletedItsKeys` (marked), and its guarded twin | The refusal, and `TestADeletionOfASpanThatSucceedsHasDeletedItsKeys`. |
| `TestARepeatedDeleteRangeIsRefusedOnceAtMost` (marked) | The refusal, and `TestADeletionOfASpanCanBeRepeatedAfterItsLeadersHaveMoved`, which allows no refusal. |
| `TestTransactionalClientsCanWalkAcrossALongRawBound` (marked), `TestASplitAtARawKeyPartsTheKeysAroundIt`, `TestASplitAtARawKeyLeavesTransactionalKeysInReach` | `TestNoRequestSplitsARangeAtALongRawKey`, `TestANodePlansNoSplitAtALongRawKey`, `TestSplitRegionsRefusesABoundThatIsNoEncodedKey` (beside which `TestScatterAndSplitRegionsSendCommands` now splits at an encoded key), and `TestRawKeysThroughAnUpgradeARollbackAndTheirConversion`, which crosses an old bound. |
| `TestDeleteRangeGivesTheDiskSpaceBack` | `TestDeletingASpanGivesTheDiskSpaceBack`, with the same sizes and limits and a GC, and `TestADropGivesTheDiskSpaceBack`. |
| `TestOneCallDropsATableThatSpansRanges`, `TestDeletingAPrimaryKeysSpanLosesNoWriteOutsideIt` and `fullranges` called `DeleteRange`. | They call `DeleteSpan`. |
| `TestRawBatchesAndSwaps`, `TestDeleteRangeRemovesOnlyItsOwnKindOfKeys`, and the raw keys in the other tests of `kvapi` | `TestStoredRawKeysAreReadInBatches` and `TestALoggedDeleteRangeRemovesOnlyItsOwnKindOfKeys`. Raw keys are stored by replaying old log entries, and oversized batches hold prewrites. `TestAnOldLogHasTheSameEffectAsUnderItsOwnRelease` compares all such entries with release 0.1.1. |
| `TestBothStockClientsKeepTheirKeysThroughSplitsAndDeaths`; the raw halves of `TestAReverseScanLosesNoKeysToAMerge` and of the tests of planted routes and foreign pairs; the `DeleteRange` in `TestADeleteRangeAndAGCEndAtABoundWithASuffix` | Their transactional halves stay. The upgrade's test moves raw keys through a split, a copy and a merge. The marked test of foreign pairs now reads a transactional batch. |
| `TestARangeThatWasSuspendedWholeAnswersNoStockClient`, `TestStockClientsServeOrWaitThroughAnOutage`, `TestAStockClientWithoutAStreamIsServedInAnOutage` (marked), `TestARawWriteThatCouldNotBeRetriedWaitsForTheCoordinator` | They were about raw writes without a coordinator. No transaction can begin in an outage. `rebuild_assumptions_test.go` has suspended ranges, with timestamps from before the suspension. |
| `TestRawKeysWithOnePrefixAreNotSplitForEver` | **Nothing on real processes,** since no client can write such keys. `TestOneKeysVersionsAreNotSplitForEver` has the same rule, for a range that no bound divides. |
| `TestRangeElectsALeaderBesideALeftoverAndAnOldTombstone` (marked) | `TestALeftoverBesideAnOldTombstoneIsNamedUntilItHasGone`. **It demands less:** the range may still wait in that scene, but the nodes must keep the upgrade from being finalized until it would not ([why](bugs/old-tombstone.md)). |
| The other tests of `store/resend`, `rawwrite_test.go`, `recentwrites_test.go`, `deleterange_test.go` in `store` and `kvapi`, the three tests of portions in `mvcc`, `port/lostanswer_test.go`, `TestBatchesThatRepeatAPairAreNotTakenForCopies`, `TestOneGuardOptionServesClientsOfTwoClusters`, `TestAGuardedReverseScanOutlivesAMergeIntoTheFirstRange`, and `stockclient`'s tests of raw guards | Nothing: the code that they tested has gone. |
| `TestAGatewayThatIsLeftWithAThiefLeavesAStolenSecret` has lost its mark, and also demands a log without a secret. | [Its bug](bugs/stolen-secret.md) is fixed. Its steps are the same. |
| The other tests in `stolen_secret_test.go`, `TestTwoConnectionsFromOnePortGetDifferentPasses` and `TestABackupLacksTheSecretOfThePasses` run at format level 1. | Only that level has a shared secret. At level 2 they are succeeded by `TestAMembersSecretGoesWithItsCertificate` and `TestFinalizingRetiresTheSharedSecret`. |
| The scene of a stolen secret in `TestNoThiefIsBelievedOnceASecondWordHasLapsed` steals a real member's key, and first demands that the forgery works. | The log has nothing to steal any more. |
| The thief in `TestALyingRelayIsLeftAndReported` tunnels honestly. | Its victim is pinned to one member, and would otherwise lack the keys with which to call a lie a lie. The lies and the checks are the same. |
| In `TestAGatewayRepeatsTheQuorumCheck`, tags of another cluster or generation are refused as under an unknown key, and not as forged. The published vectors are of the new scheme. | A gateway cannot check such a tag. Five cases are new, and `TestAProofOfTheFormerReleaseIsTaken` keeps the old vector. |
| The marked `TestARelayedAnswerIsTakenAfterARollback` has gone. | It rolled a member back to 0.1.0. |
| The check's scenario `bad-backups` finds the secret in a member's certificate as its control, and not in the log. | It now also demands that the log lacks it. |
## Small groups

[small-groups](small-groups.md) gives up the unattended reboot of one or two voters. These tests demanded it, or tested what was deleted. A second
reader, a model, compared the changes in `groupsim` with release 0.1.1. They are as strict about wrong answers, and weaker only in the service that was given up. But
`TestAnOnlyVoterStopsWhenAMemberThatItNeverKnewCalls` excuses a harm that the promises did not name, and they now do. The changes in `drill` and `safety` were not compared.

| test | change, or successor |
|---|---|
| `groupsim.TestAGroupComesBackByItself`, a reboot of a group of one | `TestOneOrTwoMembersComeBackFromAPowerCutByARecovery` |
| `groupsim.TestAGroupOfThreeOutlastsRebootsWhileOneMemberIsDown`, both at once | `TestEitherOfTwoVotersMayRebootAndBothMayOnceTheThirdIsBack` |
| `groupsim.TestTheGroupOutranksAFounderThatHasLedAlone`, and its mutant | `TestAFounderWithItsOldDiskAndItsOldPeersLeadsNoSecondGroup`: the founder never leads. |
| `groupsim.TestAnOnlyVoterStopsWhenAMemberThatItNeverKnewCalls` | The founder is put back with its marker, since it would otherwise not lead. |
| `groupsim.TestCrashesBeforeTheMarkerMovesLeaveADiskUnverified` | It has three members instead of one. |
| `groupsim.TestAGroupComesBackIfOnlyTheSecondMemberKnowsOfACommit`, `TestVoterIDsThatOutliveARegroupingCannotOutrankIt`, `TestARegroupingThatWasAbandonedDoesNotShrinkTheVoters`, `TestARegroupingDoesNotCompleteAPromotionThatOnlyOneVoterHas` | One voter is not rebooted, so that each still reaches the rule that its mutant removes. |
| The mutants `learners-not-asked`, `peers-not-asked`, `vote-despite-outgrown-peers` and `recovery-leaves-no-list` | Tests of groups that grow to five catch them now. |
| The mutants `lone-voter-regroups`, `confirm-by-the-old-list` and "giving a name to two machines" | Each also removes the newer safeguard that would make up for it. |
| The storms | They accept a wait for `meridian recover` from one or two voters with no third, if the status asks for it. Their members read the newest format level. |
| `drill.TestAGroupOfOneSurvivesAKill` | It kills without a reboot. `safety.TestAnOnlyVoterThatHasRebootedSaysHowToGoOn` has the reboot. |
| `safety.TestACopyOfAnOnlyVoterStopsIfItReachesTheOriginal`, `TestAnOnlyVoterLeadsUnlessItsOwnCopyHasItsAddress` | `TestACopyOfAnOnlyVoterGivesNothing` |
| `safety.TestMemberAddNamesOnlyTheMembersThatMustRestart`, `groupsim.TestTheLastVoteIsGivenOnceEveryOutgrownMemberHasRestarted` | They run at format level 1. `growToThree` now demands that no restart is asked for. |

## Changes that made the tests quick

No test was removed, and no assertion, limit or workload was changed. [The entry](quick-tests.md)
has the reasons. Nobody but their author has reviewed these changes yet.

| change | what it keeps, and what it does not |
|---|---|
| 212 scripted tests of `internal/store` and 76 of `internal/placement` run in simulated time, on three seeds. | All passed on 25 seeds, and every mutant still dies with its own message. They meet real threads and sockets only in `make race`. Their limits of time now count waiting, but not computing. |
| Each top-level test runs in a process of its own. `make faults` replaces `make heavy` and `make known-bugs`. | `TestEveryTestIsRunByExactlyOneTarget` shows that none is left out. The timeout is 20 minutes for each test, and longer on under 16 cores. It was 20 minutes for a heavy test, and 3 hours for a package. |
| Fifteen tests have the mark `//suite:quiet`, and run last. Simulators run at the lowest priority. | Their limits are the same, but twelve of them **meet less contention** than before. The other three are torture's, which already ran alone. Torture's mutants now run beside other tests. |
## Changes that came with the client of transactions

A second model has read the table, `thief_test.go`, and the successors for planted routes, early ends and undone commits. It found them as strict for `client/txn`.
None shows that an admitted `client-go` is safe, and none covered [former-replica](bugs/former-replica.md). [The decision](transaction-client.md) refuses `client-go` by default, so a marked test that demanded
safety of that client has two successors: one shows the refusal, and one plays the scene through `client/txn`. Without a package, a successor is in
`internal/lab/checks/txntest`. "Refused" is `TestClientGoIsRefusedByDefault`, and "no node" is `TestUnderTLSAGatewayIsToldOfNoStorageNode`.

| what has gone | the refusal | the same scene |
|---|---|---|
| The marked `TestStockTimestampsRiseWhenCallsHaveDeadlines` | refused; a bare `GetTS` cannot be | `TestCallsThatEndEarlySpoilNoLaterOne`, and the unchanged test of `WrapPD` |
| The marked `TestAThiefPlantsNoRouteInAStockClient`, and `TestAThiefPlantsNoRouteInAGuardedClient` | `safety.TestClientGoNeverReachesAThief`, no node | `safety.TestAThiefPlantsNoRoute` |
| The marked `TestAThiefAddsNoKeyToAStockClientsReads`, `TestAThiefAddsNoKeyToAGuardedClientsReads`, and `stockclient/pairs_test.go` | the same | `safety.TestAThiefAddsNoKeyToAnyRead`, `TestEveryKindOfReplyIsCheckedForForeignKeys` |
| The marked `TestAThiefCannotUndoACommitInARangeThatItHasNoReplicaOf`, which confirmed a commit by hand at its primary key | no node | `safety.TestAThiefCannotUndoAConfirmedWriteInARangeThatItHasNoReplicaOf`, whose mutant is the old scene |
| The marked `TestAFalseLockMakesNoClientDenyACommit`, and `TestAFalseLockDoesNotChangeWhatTxnStatusSays` | no node | `TestAFalseLockMisleadsOnlyItsAuthor`. It lacks the case of a false "committed", which has the same code. |
| The marked `TestAnExpiredBatchGetHoldsUpNoLaterRead`, and `TestAGuardedClientsExpiredBatchGetHoldsUpNoLaterRead` | refused | `TestCallsThatEndEarlySpoilNoLaterOne` |
| The marked `TestAReverseScanOutlivesAMergeIntoTheFirstRange` | refused | `TestAReverseScanOutlivesAMerge`, `drill.TestScansAreWholeWhileRangesSplitAndMerge` |
| The marked `TestEtcdsClientKeepsTheRelaysWhomeverItAsks` and `TestEtcdsClientKeepsRelaysThatAreNotTrusted` | refused | `TestTransactionsOutliveEachRelayThatWasGiven`. Its client is given only relays, but is not kept from the member. |

| change | why |
|---|---|
| `TestEtcdsClientUsesNoOtherClusterAtAMembersAddress` has lost its mark. The other cluster no longer admits `client-go` when it takes the address. | That is the default. `TestTransactionsUseNoOtherClusterAtAMembersAddress` is the same scene through `client/txn`. |
| `TestAStockClientStartsThoughItCannotReachARelay` has lost its mark. | Its bug is fixed. The lab gives `--trust-relays` to all other clusters without TLS, so that their tests steer as before. |
| Tests of `client-go` itself, of the guards against it, and of etcd's keys, turn `admit_client_go` on. | Nothing else in them has changed. |
| The bank, and tests that only needed some transactions, use `client/txn`. | The bank now leaves an attempt in doubt only after `ErrUndetermined`, which is stricter. It counts `ErrWentBack` where it counted the stock client's panics. |
| The register's direct clients take nodes' addresses from `client.Router`. | Under TLS, `GetStore` is refused to their certificate. |
| `TestAnInventedTimestampDoesNotMoveARecovery` waits until the nodes have notaries before it kills members. | Until then a new node needs the coordinator for every write, so the honest write could hang. |
## Notaries

A second reader, a model, compared the two marked tests with their successors, and read the other rows only as they are described here. Those two are as
strict. The tests that moved to level 1 guard nothing at level 2, and those with the log for the only notary no longer show that a parted range serves with
ordinary seats. It did not, which was [stranded-seats](bugs/stranded-seats.md), and `letters_test.go` now demands that. [The decision](notaries.md) changes whom a storage node waits for.

| change | what succeeds it |
|---|---|
| The tests in `diskstate_test.go`, `logrecovery_test.go`, `fifthvoter_test.go`, `outlook_test.go`, `memory_restored_test.go`, `stampburst_test.go` and `returned_test.go`, seven of `incarnation_test.go`, the simulator's mutants of damaged disks, `TestASupersededProcessThatWakesAfterARestoreStops` and `TestHungNodeAndItsCloneAreNotBothMajorities` run at format level 1. | Their steps are the same, and only that level has their guards. Level 2 has `notaries_test.go` in `internal/store` and in `safety`, and the tests of `internal/notary`. |
| `TestARollbackOfMemoryThatOnlyADeadNodeCouldExposeLosesNoWrite` (marked) made a node forget its unverified start. | It runs at level 2, puts back the disk and the rollback marker, does so for a leader too, and reads at every replica for 20 s. |
| `TestTwoOldDisksOfFiveDoNotReviveTheListOfThree` (marked) | Its coordinator is restored in full, and it runs in simulated time. |
| `TestStorageNodeThatRanThroughARecoveryRebootsBesideADeadOne` waited until its peers had verified the disk in advance. | It waits until the new generation has seated its notaries. |
| The tests that use `newClusterForPartitions` give each node the coordinator's log for its one notary. | They part some nodes from most others, or run a node's turns by hand. With ordinary notaries those nodes would be silent, and the tests would show nothing. |
| `TestAStartThatMeetsAnIOErrorDoesNotPanic` (marked) used one disk for all its starts. | Each has its own, since a failed start keeps its lock. It fails four kinds of call, and demands the error. |
| `TestStatusNamesTheWaitAfterAPowerCutAndTheCommandThatEndsIt` runs at format level 1. | At level 2 its scene has no wait. `TestStatusNamesTheNotariesThatAPowerCutLeavesNodesWaitingFor` has one that does. |
| The storage simulator took a copied disk for intact once all its notaries had answered. The second reader made this change. Another model has read it, and finds that it only narrows which disks count as intact. | It also waits until no node can hold a later stamp of the original. A notary that is cut off now loses its seat, and in three seeds such a node, or another, later had the copy set aside, as the documents say it may. No verdict has changed. |
| A cluster of `internal/store`, `safety` or the drills of `status` begins once its nodes have their notaries. | Before that a node needs the coordinator for every request. |

## Changes that came with the new ban check

A second reader, a model, read the successors in the first four rows, and the others only as they are described here. The first and the third are weaker
than what they replace, and only for an operator who names a running machine as switched off, which P4 now assumes away. The second and fourth are as
strict. [ban-check](ban-check.md) has the design.

| change | why, and what succeeds it |
|---|---|
| The marked `TestAClusterThatWasSuspendedWholeDoesNotServeBesideItsReplacement` has gone. | No server can pass it. `TestASuspendedRangeThatNothingCouldStopIsNotRebuilt` demands that the command refuses in that scene, and that the nodes can then return. `TestARangeThatWasSuspendedWholeServesNoNewTransaction` runs the scene with a false `--switched-off`, and now also tries a read that has no timestamp. |
| Tests that accept a total loss also give `--switched-off`, even for nodes that still run. So does `TestFiveReplicasAreRebuiltFromTheLaterOfTwoSurvivors`, once it has been refused without. | The command would refuse otherwise. Their checks are the same. |
| `TestARangeThatWasSuspendedWholeDoesNotServeBesideTheRebuiltOne` has three other nodes, and not one. `TestTwoGroupsAfterARebuildBesideASuspendedRange` and `TestTwoOutsidersThatWereSuspendedTooDoNotLetARangeServe` run at format level 1. | **This is weaker for a false `--switched-off`.** One outsider stopped three suspended nodes, and one notary of three does not. The command now refuses in that scene, which the case "three of four" of the first successor above demands. |
| `TestAStockClientNeedsAnOlderStreamOrTheCoordinatorsWord`, `TestAStockClientIsServedWithoutPD` and `TestLeaseEndsByTheWallClockToo` have gone with their rules, and so have their mutants. | `TestTheLeaseCoversOnlyARequestWithATimestampWithinIt` and `TestRangeWithADeadNodeServesWithoutPD` succeed them. |
| `TestLeaseEndsByTheOraclesTimeToo` has gone. `TestLeaseOfTheLeaderEndsOnTime`, and the tests of outsiders and witnesses that need no cluster, have moved to `internal/store/bancheck` with their mutants. `TestARequestNeedsMostOutsiders` is now `TestAWriteNeedsMostOutsiders`. | The first is part of `TestTheLeaseCoversOnlyARequestWithATimestampWithinIt`. A read no longer needs an outsider, which `TestWithoutNotariesARequestNeedsEveryNodeOfItsRange` demands. |
| `TestCutOffLeaderHandsOverARangeWithADeadNodeEarly`, `TestRemovedNodesDoNotSlowARangeWithADeadNode` and `TestARangeStopsWhileItHasNeitherOutsidersNorTheCoordinator` run at format level 1. The tests of a given-up pair, of a follower's lease and of an outage run at both levels. | With notaries those ranges do not need the coordinator. `TestACutOffLeaderOfThreeNodesServesBesideADeadOne` and `TestASilentReplicaCostsNoCallToTheCoordinator` demand that. |
| Real-process tests that cut nodes off from the coordinator first wait until those have their notaries. | For its first seconds a node has only the coordinator's log, so it would stop for a reason that they do not test. |
| `TestSixNodesServeDirectRawClientsThroughAnOutage` is now `TestSixNodesServeThroughAnOutage`. | Only its name has changed. |
## Changes that came with the roll

No limit, timeout or seed was changed. A second reader, a model, finds the changes in `groupsim` and torture as strict. **The move to format level 1 was not.** Of 16 such tests
that it ran at level 2, four showed a wrong answer once the only survivor of a rebuild had been named as switched off ([the runs](runs/second-reading-of-members.md)).

| change | why, and what succeeds it |
|---|---|
| Tests, torture and the group simulator run `recover` and `restore` again with the `--switched-off` that a refusal asks for. | `--yes` used to accept the same risk. The refusals are tested by `TestRecoverRefusesWhileAnOldMajorityCouldGoOn` and `TestANodeThatWasNamedAsSwitchedOffMayReturnIfThereWasNoRebuild`. |
| The tests that begin with `labtest.AtFirstLevel` run at format level 1, with their steps unchanged. | They test witnesses, bans on a node's word and floors from nodes' writes, which now run only without a roll. At level 2 they are succeeded by `roll_test.go` in `safety`, `groupsim` and `recovery`. |
| The marked `TestRecoverBesideAMajorityThatNobodyReachesKeepsTheOrder` and `TestARestoreUnderSlowClocksEverywhereKeepsTheOrder` have storage nodes that keep a roll. | Without any, the first is refused, and the second is an assumption of P1. The first now runs for a minute longer, and the second also with clocks an hour behind. |
| The marked `TestARestoreThatReachesNoWitnessOfARebuildLosesNoWrite` requires both refusals, switches the old nodes off, and restores with the new one. | Its old steps are now refused twice. It still demands that the rebuilt value is read after the old nodes have returned. |
| With storage nodes, torture's `forgotten-majority` and `old-member-meets-stale` confirm a change of settings while one member is cut off. | They still demand silence. Survivors that lack nothing but ceilings now rightly recover by themselves. |
| `TestStatusNamesTheMemberThatIsAwaitedAndTheCommandThatEndsTheWait` requires that the printed command asks for `--switched-off c`, and then gives it. | A command that could be pasted with that flag in it would give the operator's word unread. |
| `TestAGroupIsRecoveredFromItsStalestMember` demands a refusal, and then names the lost members. `TestASecuredGroupIsRecoveredByAnAdminOnly` names them too. | The first one's survivor has rebooted, and [could be a copy](bugs/reserve-by-name.md). The second may lose them before the first roll is stored. A model that did not write it found the first stricter on the refusal. Both are weaker in that they no longer demand a recovery without the flag. |
| The marked `TestRangesServeAfterARestoreThoughADiskWasLostAcrossIt` starts the nodes before the restore, and names the lost one. | The command now refuses to run without the keepers. The test no longer allows `node remove`. |

## The promise check

A model that did not write it read the changes to `judge.go`, and to the scenarios of reboots, old disks, restores and the long outage. It found them **weaker** in `P1/clock`, in the time for `recover` and `restore`,
and in `reboots`, `memory-rolled-back`, `forked-log` and `deadlines`. Each follows a narrower promise or a longer wait of the product, so none hides a fault that the documents deny.
`hard-case` and its two siblings no longer play a laggard that lacks only time, and `restore-unmounted` no longer meets the planner. Two scenarios no longer take their `node remove` from `status`.
A register's write now has its time limit twice, and a read in `thief-replies` has 5 s instead of 1 s. `status`, `long-outage`, `returned-node` and `drain-and-restore` are stricter.
That reading did not cover `lying-node`, the last form of `unreadable-values`, or the ports of the clients' scenarios to `client/txn`.

Its registers, inserts and bank are now transactions: of one key at a chosen replica, or through `client/txn`. No limit of a judge has changed, but
`P1/clock` lets time stand still once most keepers have been away for 25 s, and `recover` and `restore` get 75 s instead of 30 s, since they now wait for up to 36 s.
[PROMISES.md](../check/PROMISES.md#narrowed-since-010) lists what is no longer promised.

| scenario | successor |
|---|---|
| `raw-writes`, `raw-writes-churn` | `single-keys` and `single-keys-churn` through `client/txn`, and `refused-calls`. A swap that fails with a certain error must now have no effect. |
| `plain-calls`, `guarded-calls` | `hasty-calls` |
| `deadlines`, with PD's client unwrapped | `wrapped-deadlines`. The fault is in that client, and is now an assumption. |
| `stock-outage`, `outage-bystanders` | `client-outage` and the same name: writes with reserved timestamps, and reads of `client/txn`. Two bystanders fail instead of three. |
| `reused-snapshots`, `late-copies`, `scans`, `thief-replies`, `deleted-primaries`, `limits` | The same scenes through `client/txn`, which has no snapshot that can be moved. |
| `status`, `long-outage`, `restore-dead-node` | Stricter: ranges must now serve where they had to stop or could wait. The last names its dead node in `--disk-lost`. |
| `returned-node`, `drain-and-restore` | The removal, or the drain, must outlast the restore. |
| `restore-unmounted` | It pauses the planner, which now knows the absent node, and would replace and remove it. |
| `restore-old-rebuild` | `restore` must refuse while only the pair that was given up answers. The old scene, in which the survivor stays away, is `restore-no-witness`. |
| `control` | IDs no longer repeat after a rollback, so two rival clusters repeat them. |
| `unreadable-values` | The old value is read from a snapshot, by each kind of read, with no stall. |
| `reboots` | Two voters that reboot together get 45 s to recover by themselves, where they had 2 s. |
| `hard-case`, `member-disks-five`, `moved-member` | The majority confirms a change of settings that the others lack, so they may not recover by themselves. |
| `memory-rolled-back`, `forked-log` | The group may serve, and the third member runs throughout, as the documents assume. Timestamps and IDs are judged as before. |
| `lying-node` | `restore` may ignore the false claim instead of refusing. Time must not move. |

## Naming a survivor

| the change | why | as strict? |
|---|---|---|
| Seven tests of witnesses run at format level 2 again ([named-survivor](bugs/named-survivor.md)). | Five of them had shown wrong answers there. | Their steps are those of 0.1.1. |
| `TestRangesServeAfterARestoreThoughADiskWasLostAcrossIt` and torture give `--disk-lost`. `TestASurvivorThatWasNamedAsSwitchedOffServesNothingIfItReturns` does too, as `TestASurvivorWhoseDiskWasCalledLostServesNothingIfItReturns`. | That flag now means what `--switched-off` meant in them. | No check has changed. Another model has read the commit, and agrees. |
| `TestANodeThatWasNamedAsSwitchedOffMayReturnIfThereWasNoRebuild` starts the node before it writes. | The range now waits for that node. | It no longer demands service without it, which was the fault. Another model has read the commit, and agrees. |

## Names that the sections above give only by file

These three were renamed, with "muster" for "roll": `TestARestoreShutsOutTheRecordedNodesThatARollExcludes`, `TestARollAccusesExactlyTheOlderNodesThatItLeavesOut`, `TestARollThatTheLogKnowsAccusesNoNodeThatTheLogHasLetIn`.

These went with raw writes, `DeleteRange` and the guards for them. The test of foreign pairs has its successor in `client/txn`'s scenes:

`TestACopyBringsOnlyRecordsOfItsRange`, `TestACopyIsNotSentHoweverLateItComes`, `TestAFailedSwapIsFinalIfItHadAConnection`,
`TestAFirstTryIsRefusedAfterAnEqualWriteWas`, `TestAFirstTryIsRefusedAfterAnUnmarkedRepeat`, `TestAFirstTryIsRefusedAfterTheRepeatOfARefusedCopy`,
`TestAGuardedDeleteRangeThatSucceedsHasDeletedItsKeys`, `TestAMarkedRawWriteThatIsNoCopyIsServed`,
`TestANewCommandWaitsUntilANewLearnersReleaseIsKnown`, `TestARawReplyHidesNoPairBehindAnError`,
`TestARawScanIsAnsweredOnlyWithinTheRangeThatWasLookedUp`, `TestARawWriteIsNotMarkedOnItsWayToANewReplica`,
`TestARebuiltRawBatchUndoesNoLaterWriteAfterARestart`, `TestARebuiltWriteUndoesNoLaterWriteAfterARegionError`,
`TestARebuiltWriteUndoesNoLaterWriteOnANewReplica`, `TestARepeatOfAFailedCallIsMarkedUntilALeaderHasAnsweredIt`,
`TestARepeatOfAFailedDeleteRangeIsMarkedUntilALeaderHasAnsweredIt`, `TestARepeatOfALostWriteIsMarkedUntilALeaderHasAnsweredIt`,
`TestASmallOrMisroutedDeleteRangeIsNotDivided`, `TestASwapIsTurnedAwayOnceFromASilentReplica`, `TestAWriteIsMarkedOnlyIfAnEqualOneStaysUnanswered`,
`TestAWriteIsNotSentAgainAfterTheClientHasClosedItsConnection`, `TestAWriteIsTurnedAwayOnceFromASilentReplica`,
`TestAWriteOnABrokenStreamGetsAFinalError`, `TestAnAnswerIsLostIfItsConnectionEndsUnacknowledged`,
`TestAnAnswerThatIsWrittenLateHasTimeToBeAcknowledged`, `TestNoCommandIsProposedThatWouldStopAnOlderPeer`, `TestOnlyTheKeysThatWereAskedForAreTaken`,
`TestRecordsLastAWindowAndAreThenDeleted`, `TestTheGuardGivesUpOnAWriteBeforeTheClientDoes`,
`TestTheKeysOfASlowBatchAreMarkedOnlyWhileItMayStillArrive`, `TestWhichWritesAreRedirectedWithoutAMark`, `TestWhichWritesAreTakenForCopies`.

## A mutant that the notaries had masked

Torture's mutant "reads skip the quorum check" survived at format level 2: a leader that is cut off from every node also misses its notaries' round and
its ban check, so no stale read came. The mutant now lacks those two waits as well. The fault, the seed and the verdict are unchanged, and the mutant of
`TestDeposedLeaderServesNoRead` still removes the quorum check alone. A second reader, a model, has read the mutant, and finds that it tests the judge as before.

## A mutant that the vouchers had masked

`TestTheRefusalToEndorseAStaleMemberIsMissedWhenRemoved` waited for a gateway to take a forgery. Gateways now [count the members](bugs/missed-finalizing.md), so none does
even without that refusal. The mutant is the same, and is now caught by the endorsement itself. `TestAMemberThatMissedFinalizingLeadsNoGatewayToTheSharedSecret` forbids both. A second reader, a model, has read the commit, and finds this and the next change as strict.

Three scenes in `stolen_secret_test.go` let a gateway hear only one member, so it would now refuse their forgeries for that reason alone. Two now fail on that reason, and
the third's tunnels lead to all members in turn.

## Double failures

| test | what changed, and why |
|---|---|
| `TestNoRollBindsUnlessItsKeepersHaveAnswered` | In its case "all are lost", the nodes are now also named as switched off. To drop the roll without that word was [a bug](bugs/removed-keepers.md). |
| `TestAnOldDiskBesideALostZoneGivesNoWrongAnswer` | It failed twice on starved cores, where its third zone was down for over 10 s. Its rule of three replicas was refused, and now has one. With six nodes it then demanded no recovery before the lost zone returned. A second reader, a model, found that it skipped its reads on a slow machine, but kept its last checks. The next section replaces that branch. |
| `TestStatusNamesTheNotariesThatAPowerCutLeavesNodesWaitingFor` | It had three nodes stay away for a while, and is now as it was. |
| Two tests in `internal/seats` | They count a node's seats instead of assuming five. Their limits are the same, as that reader confirms. |

## The lost zone, taken back

The reader of the section above made these changes, and no other has checked them.

| test | what changed, and why |
|---|---|
| `TestAZoneWithItsMemberDoesNotReturnFromAPowerCut`, `TestAZoneLosesPowerJustAfterAnotherHasFallenSilent` | They run `recover` and `node remove`, since service without those [could lose a write](double-failures.md#taken-back). Their checks are the same. |
| `TestAnOldDiskBesideALostZoneGivesNoWrongAnswer` | It now forbids a recovery in every case, and has a new one with both disks old. |
| `TestWhichSurvivorsRecoverBesideASilentKeeper`, `TestExcusedKeepersDoNotShowTheRoll`, and their mutants | They went with their rule. `TestAMajorityOfTheMembersWaitsForASilentKeeper` refuses even the best of those survivors. |
| `TestARecoveredLogCountsOnlyIfItIsUnbrokenSinceTheDiskKnewIt`, and its mutant | Likewise. Its successor is `TestAfterAPowerCutAStartNeedsFourOfSix`. |
| `no-majority-of-members`, `both-kinds-old` and `no-wait-for-members` in `spec/keepers.checks` | Every search now allows old disks of both kinds, and `old-most-keepers` replaces the first two. The third now holds, so the publisher's wait for every member may be surplus. |
| `TestAForgottenNodeTakesItsAddressBackFromAnEmptyOne`, `TestANodeWhoseMoveWasForgottenTakesItsAddressBackFromAnEmptyOne` | They demanded that the silent node is taken for lost, which was [a bug](bugs/displaced-notary.md). They now forbid it, and admit the same nodes. |

## Swapped addresses

`TestANodeWhoseMoveWasForgottenTakesItsAddressBackFromAnEmptyOne` expected a refusal where a known node moves to a silent one's address. That refusal was
[the bug](bugs/swapped-address-advice.md). The case now demands what the refusal protected: that the silent node is not taken for lost. A second reader, a model, finds that case as strict. The other case [demanded a bug](bugs/displaced-notary.md).

## Three known issues of placement and pacing

A second reader, a model, has compared each row with its commit.

- The first test is stricter than the old one, but of a weaker promise. The second has the same assertions.
- The transcripts show the joint step, and otherwise differ by a few replicas or seconds. None hides a worse result.
- The pausing relay's test on real processes fails without the fix. But it needs only one good call, so it bounds no wait. The simulated one does, but only for pauses of 250 ms. Pauses of under 20 ms get no substitute, and nothing forbids returning to those.
- The last two are stricter at level 2. No marked test shows any longer that both bugs remain at level 1.

| before | now | why |
|---|---|---|
| `TestASlowSurvivorShortensNoWait`, marked as failing | `TestASlowSurvivorShortensTheWaitToATenth` | [The shorter wait is meant](bugs/early-repair.md). The successor bounds it from both sides. |
| `TestAnExtraVoterIsShownInAPauseAndDroppedAfterIt` got its extra voter from the bug. | It gets it from a lowered rule. | [A move leaves none now](bugs/extra-voter-in-pause.md). The assertions are the same. |
| Six of the planner's transcripts | Regenerated | Moves take other steps. No `expect` line changed. `stand-ins` names two other ranges, which lie as the former two did, and gets the same two refusals. |
| `TestNoGatewayKeepsComingBackToARelayThatPausesIt`, marked as failing | `TestRelaysThatDemandLongPausesHoldUpNoRequest` and `TestAGatewayIsServedElsewhereWhileItsRelayPausesIt` | The old test would still fail. It forbade a second visit, which a thief gets anyway with a new address, and allowed any pause in the first. The successors allow visits, and [no long wait in any](bugs/pausing-relay.md). |
| `TestFiveStalledRangesLeaveAPlaceForAQuestion` | It tested the places of format level 1. `TestTwentyStalledRangesHoldUpNoQuestionAboutAnother` runs whole nodes at level 2, and allows 0.2 s for 1 s. |
| `TestARangeWithAHugeBoundGetsARoute` | It asked the coordinator to take a bound of 1 MiB. [Nodes now shorten it](bugs/huge-bound.md), so its successor `TestRangesWithHugeBoundsGetRoutesAndCanBeRepaired` runs on nodes, and also copies the ranges. |

## The timestamp lease

Timestamps can now be back [before Raft has a leader](timestamp-lease.md). All these tests are in `groupsim`.

A model that wrote none of this has read the changes up to "leadership: refuse a grant from the past of a voter in an old era", and has not run their mutants. The successors are as strict, with two exceptions.
The first row is **less strict** for routes and IDs: Raft's new leader had 30 ms, and now has 180 ms, even at level 1. And the older mutants of rollbacks now
remove two rules at once, so they no longer show that their own rule is needed.

| test | what changed, and why |
|---|---|
| `TestAFrozenLeaderIsReplacedInAFewRoundTripsEvenInAnIdleGroup` | Timestamps have the same limit. Raft's one new term may come 150 ms later, by design. It now also forbids a second move of the lease, and runs at both levels. |
| `TestAFailoverWaitsForNoStorageNode`, `TestEveryLeaderStartsAboveTheIDsThatItsLogMayLack` | They took an answer to mean that Raft has a leader. They now wait for both, within the same total time. |
| `TestAMemberThatKeptTheTimeStartsAboveTheFloorToo`, `TestAMemberThatWasPausedStartsAboveTheFloorToo` | They need one member to be elected, which happened in 18 seeds of 20 at either level. The others' pre-votes are now lost. They run at both levels. |
| The tests in `replay_test.go`, two of full disks, and `TestSlowOrHungFollowerDisksDoNotSlowATimestamp` | They run at both levels, since each level has code and mutants of its own. |
| The tests of rollbacks in `timekeeping_test.go`, `old_disks_test.go` and `TestARollbackIntoTheReserveKeepsTheOrder` | They put timestamps 3 s ahead by a handover, which no longer does so, and a mutant survived. `runAhead` now restarts the followers first, and checks the lead. `safety.TestMemberMovedAndMovedBack` restarts a member for the same reason. |
| The mutant "starting below the old ceiling" | Its line runs only at level 1, so `TestUpgradeStorms` catches it. `no-default-bound` is its counterpart. |
| The storms' rule on the voters of a grant | It now counts a voter that is [in doubt](bugs/put-back-voter.md) as if it were not, which is the list that it judged before. |
| The mutants of rollbacks | They also lack the comparison of the group's clock, which would mask them. |
| The checker's P2 | A grant is compared with the newest lease epoch. A deposed leader's check of its term is now tried at every event too. |

## The benchmark of everything at once

`TestTheCommandPlaysEventsOnARealGroup` waited after each event for half a second without a long wait. So it judged speed, and five
copies whose members shared one core ran for minutes. Its successor, `TestTheCommandMeasuresEverythingOnARealGroup`, is **less
strict**: it covers the set-up and the steady state, and no test now plays an event on real processes.

A model that did not write it agrees that the old test judged speed, and that the successor is weaker. It also passes if no route is looked up. It once passed with no timestamp answered, which has been mended.
Neither test guards a promise of the product. The old one [has since come back](#the-last-loosened-tests).

## Paced polls

`TestASaturatedFrontendPollsLessOften` went with the rule that it tested, which [did not pay](every-core.md). No release had either.

## Voters that were put back

In `groupsim`, the mutant `promise-to-the-absent` got a test of its own, and `absent-voter-elects` now removes the floor instead of the wait.

A model that did not write it found the first **weaker**: it is caught because the lease moves, and no longer by a broken promise. So it shows that the rule is there, but not that it is needed.
The second has since been changed again, to let a voter make up for a vote in doubt at once, and must still break a promise. Their former test still runs against the real code.

## Nonces for probes

No test was removed for [late-answers](bugs/late-answers.md). `TestALetterForAnotherBranchPassesNoRead` gave both branches the same counter, and now gives them the same nonces.
The mutant of `TestAnAnswerToAnotherProcessDoesNotCount` now removes the lookup that replaced the bounds on numbers.
The same then happened to the ban check's probes and to lists of unchanged ranges: the mutants of `TestOnlyEvidenceFromAfterARequestsArrivalCounts` and
`TestALeaderStaysQuiescedOnlyOnTheFreshWordOfEveryLiveFollower` quote the new lookups. `TestNoncesDifferUnlessBothGeneratorAndClockRepeat` has moved to package `nonce`.
A second reader, a model, read the diffs of these last three, and found them as strict. The test of lists has gained a case.

A model that did not write it found the first two as strict too. The mutant must fail with the same words, and equal nonces are the worst case for the two branches.

## Zones

The two tests `TestEveryRangeOfADeadZone...` end every wait by a change of the settings, which now includes `zone_wait`. What they assert is unchanged.
`TestAmbiguousListsAndLabelsAreRefused` no longer expects `--require zone=east,zone=west` to be refused, since that now allows both zones.
`TestARuleAllowsSeveralValuesOfALabel` checks that meaning. In the transcript `rules`, a transfer of leadership now comes before two copies, and not after.
In `silent-rack`, one leader ends on another node.
A second reader, a model, read the diffs and found them as strict. The two tests now cover the repair that an operator asks for, and `TestASilentZoneIsWaitedFor` covers the new default.

## The wait of a recovery

For [second-recovery](bugs/second-recovery.md), a plan without a roll waits 10 s, and its floor is 13 s above the clocks instead of 10 s.
A second reader, a model, read the diffs and found them as strict about answers. The limits on time are longer by the wait that the product now has. It did not repeat the counts of seeds.

- The unit tests of `recovery` expect those figures. They now allow a lead of 3 s instead of 10 s.
- `groupsim` skipped the wait of such a plan, which the commands never did. It now waits. Scripted scenes do not count the wait against their limits.
- `TestHardStorms` sits out three waits of four without counting them, so that a seed has as many faults as before. It also draws a new fault at the moment when a generation begins.
  Of its 500 seeds, a recovery began in 226 before and 224 after, was overtaken in 116 and 140, and met a fault after its promise in 139 and 152.
- `TestStatusWarnsOfWritesThatARestoreDidNotHearOf` put time ahead by an only member's clock, which is [no longer believed](bugs/lone-voter-clock.md). It now sets the storage node's clock too.
- `TestARollbackJustAfterARecoveryRepeatsNoTimestamp` needs timestamps 10 s ahead, as they still are after a recovery by the roll. It now begins its generation without the wait.
- `TestASecondRecoveryStartsAboveTheFirst` replayed one seed, which now draws other faults. Its successor of the same name scripts that scene, with clocks up to 9 s slow.

## Taking the storage node apart

Tests of the disk, lanes, questions, attestation and the registry [moved with their code](taking-the-node-apart.md). A second reader, a model, read the diffs of those in this table, but not of the moved ones.
Both successors are stricter, and the tests without one concerned only processes of 0.1.0, not its data.

| test | successor |
|---|---|
| `TestServingListsOfTheFirstReleaseAreRead`, `TestTheFirstReleaseCanReadARangeWhoseReplicaHasBeenDownForADay`, and the case "to release 0.1.0" in `kvapi/secondaries_test.go` | None. No process of 0.1.0 may run beside this release, and the code is gone. |
| `TestARunningNodeCorrectsItsAddressThoughAnotherIsStillListedThere` | `TestNoNodeTakesTheAddressOfOneThatIsHeard`, which also expects a refusal in the case that was allowed for 0.1.0. |
| `TestServingListsAreSentOnlyWhenTheyChange` in `pdext` | `TestServingListsCanBeSentAsTheirDigest` there, and a test of the old name in `store`, where that decision now is. |

## The rule of doubt

In `groupsim`, the seeds of `TestRareRollbacksKeepTheOrder` have moved into `TestRollbackStorms`. `TestAVoterThatRestartsOnAShorterLogIsInDoubt` looked for a mark that no longer
exists, and now requires at both levels that the voter's replies do not count. The mutants of the [replaced patches](doubt.md), two of them in package `roll`, now remove the part of the rule that does the same job.
`open-in-a-dispute` and `support-before-the-floor` went with their safeguards, which the rule makes needless.
`TestARollbackIntoTheReserveKeepsTheOrder` and `TestAMemberThatIsPutBackAndRestartedRepeatsNoFence` required b and c to serve, and lose commits, although c had heard b since the snapshot.
They now cut that link. Three more tests hide that new proof, so that they still reach their own safeguards.
Three mutants of the dispute over a leader's clock also switch the doubt off, which alone passes their tests. A second reader, a model, read the rule and ran two storms of its own
on it without the two dropped safeguards. None of their [failures](doubt.md) was traced to those. It did not compare each mutant with its predecessor.
Another model then did, by reading the diffs. The four seeds are kept, the changed test asserts an effect at both levels, and the cut links leave the assertions as they were. The scene without that cut is
in `TestAVoterThatHasBeenHeardSinceItsSnapshotLosesNoCommit`. So the tests are as strict. But the three mutants that also switch the doubt off show less than before: only that one of two safeguards is needed.
The same has since been done to `successor-believes-a-jump`, and `rival-leads-on` also switches off the proof by applied entries.

## The work gate's shares

`TestTheBudgetIsSharedByWeightAndThenByIdentity` failed in 137 of 300 runs on four cores. A share of 56.47% was rounded to 57 if its callers happened to run first,
and so also got the 2 ms with which the bucket starts. The test now spends those beforehand. Its load and its expected shares are unchanged.
A second reader, a model, read the change and found it as strict.

## Processes of release 0.1.0

No process of 0.1.0 may run beside this release, so the last code that served them is gone.
`TestAMemberThatCannotFetchIsSentWholeStates` and the mutant `pieces-for-an-old-release` went with that code, and have no successor.
`TestPacingIsSpokenOnlyWhereBothSidesKnowIt` is now `TestOnlyAPacedAskIsAnsweredWithAnInterval`. It keeps every assertion about the frontend's side,
but builds the short Ask itself, since our client no longer sends one.
A second reading, by a model that did not write the change, found the successor as strict for the code that remains. Release 0.1.1 always sets `Fetches`, so it never took the removed path.

## Payments beside a far zone

`TestPaymentsGoOnThroughTheLossOfAZone/2+2+1` failed, by [starved-transfers](bugs/starved-transfers.md). We first meant to replace it with a form in which a teller
that has paid waits for the others. A second reader, a model, read that and found it less strict: it changes the load, and no longer sees the very thing that failed.
So the old form stays, marked, as `TestNoTellerIsStarvedBesideAFarZone`. The new form runs beside it, and still catches a stuck account.

With [the fix](turns.md), `TestPaymentsGoOnThroughTheLossOfAZone/2+2+1` is back with its first flags, seed, limits and tellers. It succeeds the marked test, which ran the same command,
and the less strict form, whose `--take-turns` is gone.

## The planted route of the check

The thief in `thief-replies` planted its route in `KvGet`, with which package `txn` no longer reads. It now does so in `KvBatchGet` too.
Both assertions are unchanged ([the runs](runs/promise-check-of-routes-and-zones.md#controls)). A second reader, a model, found it stricter: the old form planted nothing in that client.

The same reader found one change that was not listed here. `lieAfterMove` now pauses the honest replicas until a second after the thief's first lie, so that the thief is asked at all.
It still catches a client that believes the thief, or a laggard's pin. But the client turns to the coordinator after 50 ms, so the scenario **no longer shows what it does with an honest replica's refusal.**
`TestARouteHoldsOnlyIfNoMajorityCanHaveChangedIt` shows that. So does the scenario `refused-route`, which pauses no replica, and catches a client that counts a refusal as agreement.

## The check's judge of zones

`setRule` counted the voters in `range list` once `status` was healthy, and once found 2+2+2. A model that had written neither the product nor the first analysis read that run's Raft log
and record. Range 21 had met the rule at conf_ver 9, by 14.2 s. From 15.0 to 16.1 s it was in a joint configuration, in which node 3 replaced node 2, both of the zone far.
The finding was at 15.9 s, when all eight ranges had passed conf_ver 9. Both sets of voters were 2+2+1, so the judge was wrong.

Its successor reads each replica's role by `ScanRegions`, and demands the rule of both sets. It was also proposed to allow one voter too many, but that would pass a plain range of six.
`TestBothHalvesOfAJointConfigurationMustMeetTheRule` plants such a range, a move between zones, and a learner in a voter's place.

A model that did not write it found the old judge wrong, and the successor as strict on each range that it sees. But it accepts any scan of eight or more ranges, of at most 100,
and does not check that they cover every key. It also repeats a scan that is too short, which gives a late move more time. In those two ways it is slightly **weaker**.

`false-routes` and `bad-entries` keep their judges and limits. Only [how they reach their faults](runs/promise-check-of-fleets.md#faults-that-were-not-reached) has changed.

## The verdict on timestamps

| test | change | why |
|---|---|---|
| `TestStatusSaysWhatIsMissingAsThingsFail` | With one member frozen and one killed, it wants UNKNOWN in place of UNAVAILABLE, with the same exit code and counts. It then kills the frozen one, and wants UNAVAILABLE. | The third member sees the same if the silent one [has been recovered alone, and serves](bugs/verdict-on-timestamps.md). |

The fixtures of package `health` now also say whether the trial request got a timestamp. Their expectations are unchanged.
## A fleet's turns to connect

`TestOnlyABusyFleetThatHasTwoMembersPutsOffTheThird` went with its rule, which let a stalled fleet dial at once ([shield](shield.md)). Its successors are
`TestAFleetConnectsToAMemberAtAFixedRate` and `TestNeitherASmallFleetNorARelayWaitsForATurn`. `TestOnlyALargeFleetBacksOffForSeconds` keeps its limits,
but gives the fleet's size in gateways instead of messages.

A model that wrote none of it gave this its second reading. The successors are stricter on the rate, since they count the attempts of whole fleets, where the old test compared a formula. They keep the case of a relay.
The case "one member left", which waited for nothing, has no successor, on purpose: such a gateway now waits for its turn too, up to 8 s in a fleet of 10,000.

## The lead of a new generation

`TestARestoreTakesItsFloorsAndItsLossesFromTheRoll` let a plan wait 36 s at most, for a horizon that is 40 s ahead. That limit required the bug
[second-recovery-by-clocks](bugs/second-recovery-by-clocks.md), since a generation that begins so soon is over 3 s ahead. The test now requires that the floor is exactly 1 ms above
the horizon, and exactly 3 s ahead when the wait ends. That fixes the wait at 37.001 s.

## The hard storms' look at a frozen leader

`hasSoleVoter` read a leader's log by a call that also told it the time. If that leader was frozen with its clocks, its monotonic clock went back when it thawed, which no machine's does.
Seed 71003318 of `TestHardStorms` failed so, with a step back of 15 s. The call now passes the node's own last time. That seed's trace is unchanged until its faults end, and no limit has changed.
A second reading, by a model that did not write the change, found it as strict: the call reads the same log, and no check has changed.

## A revocation that no keeper can save

`TestARevokedStorageNodeIsNotCalled` revokes the only storage node, and required that command to succeed. That node is the only keeper. If it is cut
off before it has stored the next roll, a restore would forget the revocation ([restore-forgets-revocation](bugs/restore-forgets-revocation.md)). The test now also
accepts the answer that it is in force, but not saved. Its check that the client stops calling the node is unchanged.
The last step of `TestRevokingACertificateSparesAnotherIssuersWithTheSameNumber` is the same case, and has the same change.

`TestRevokeSaysWhenItIsInForceEverywhere` froze the only node, and required a success that names it as unconfirmed. That success was the bug.
It now freezes one node of three. Its assertions are unchanged.

## The probe's stale view

`TestALeaderThatTrustsAStaleViewIsCaught` failed twice in its setup, with 1,500 of 3,000 ranges reported. Its mutant is meant to let half of the ranges report only to their first leader.
But it stopped them once they had been vouched for in a digest, so a node whose digest came first never reported them. They may now report for as long as that leader lasts. The assertions are unchanged.
A second reader, a model, found it as strict. An election during the first reports could still stall it.

The same reader found the new judge of `sites-leaders` as strict on voters, but it does not prove that its scan has covered every range.

## Tests that skipped themselves

| test | what changed |
|---|---|
| `TestTheUpgradeFromTheLastReleaseAndARestoreOfItsBackup`, `TestGatewaysOfTheLastReleaseWorkThroughAnUpgradeAndARollback` | They never ran in CI. They now build 92fad4cc from the history. `TestTheUpgradeFromLevel1AndARestoreOfItsBackup` and `TestGatewaysOfLevel1WorkThroughAnUpgradeAndARollback` take the same steps from 0.1.1. |
| `TestTheDisksAndBackupsOfEachReleaseOpenWhole` | It runs in CI, for all three releases. |
| `TestRawKeysThroughAnUpgradeARollbackAndTheirConversion` | It always uses the real 0.1.1, and no longer an edited build that imitates it. |
| `TestAReadIsPassedOnByANodeThatHasLostTheCoordinator` | After an election it plays its scene again, where it skipped itself. |
| `TestTwoMembersServeDespiteASlowDiskAndLoss` | It fails, like any marked test, once its seed no longer shows the bug. |
| `TestADirectoryOfAnotherFormatIsRefused` | It starts a node on real files, and also requires that none changes. |
## Members that ask the keepers first

`TestKeepersRefuseMembersThatArePutBackBeforeARevocation` waited for a keeper to log its refusal, and for the warning `horizon-reached`. Such a leader [now offers no roll](bugs/regroup-ignores-later-roll.md),
so the test waits for `log-outdated`. Its other assertions are unchanged. For the same reason `TestKeepersStopAGroupThatIsPutBackBeforeARevocation`, which is unchanged, no longer reaches the keepers' own guard.
That guard's two mutants are now caught by `TestKeepersRefuseARollThatErasesAnExclusion`. A restored leader also raises a floor that is below the keepers' time, so the mutant
"the floor ignores the horizon" passed `TestARestoreUnderSlowClocksEverywhereKeepsTheOrder`, and is now caught by `TestARestoreTakesItsFloorsAndItsLossesFromTheRoll`.

A second reading, by a model that did not write the change, found that nothing tested the real keeper's guard any more. `TestAKeeperRefusesARollThatErasesAnExclusion` now does.
It found the moved mutants caught, but by narrower tests. `TestARecoveryThatIsOvertakenWhileItWaitsFails` is stricter on the error, but no longer has a real rival that must succeed.

## Two tests that followed other fixes

| test | what changed |
|---|---|
| `TestALargeStateTravelsOnceAndInPieces`, "a restore" | It requires that every member has exactly the records from before. A recovery's plan [now adds one](bugs/purge-after-recover.md), so the scene founds its log without that. No limit has changed. |
| The mutant "no mark for resolvers" | `TxnStatus` [now asks as a resolver does](bugs/status-at-other-key.md), so the mutant also hit our own client, and failed with either of two messages. It now hits only `client-go`, whose message it must still cause. |
| `TestLateLocksAreRemovedAlthoughNoResolverIsToldOfARollback` | A collection [now keeps outcomes for a while](bugs/rebuild-rolls-back-committed-lock.md), so it first waits until its own is gone. Its assertions are unchanged. |

## A greedy relay that had no time to be greedy

`TestGreedIsCaughtWithoutSharingByIdentity/relay` missed its mutant in CI, and in 1 of 12 further runs. The first guess was that timestamps began ahead of the clock, which 40 runs ruled out.
They showed the relay's count standing near 150 ms for up to 16 steps, and then leaping. The steps moved the member's clock, but took almost no real time, and the member renews
its limits on a real timer. Each step now also lasts 10 ms, as the gateway's steps always did. No limit has changed, and the attacker has more chances, also against the real program.

## Second readings of the changes since 8160c5b0

Models that wrote none of them read the changes above, from "A revocation that no keeper can save" on. They called the revocation's test weaker, as its entry says, and the others as strict,
apart from those under "Members that ask the keepers first". The restore's scene first replaced all of the plan's records, and on their advice now drops only the new one.
Another read "The lead of a new generation", and found that test exact, with a longer wait. The mutant "doubted time has not passed" is now caught by a wrong time, and not by a wrong order, which is weaker.

A model that did not write it found `TestRevokingACertificateSparesAnotherIssuersWithTheSameNumber` **weaker**: its last step accepts two answers, and checks the exit status of neither.
It still demands that the certificate is refused. `TestRevokeSaysWhenItIsInForceEverywhere` and the greedy relay are as strict. None of the three hides a fault.

## A mutant that was caught by one of three cases

"A node counts twice" in `TestMutantsOfTheRouteCheckerAreCaught` failed in CI. It was always caught, but in 1,861 of 9,000 runs by a later case than the one that it names, since that one needs
the agreement to arrive before the objection. A new case fixes that order in simulated time, and two mutants now name it. All the old cases stay.

A model that did not write it found it as strict. The real code must pass one more case, and both mutants must still accept a route that a replica objects to.

## A storm that killed a voter during a demotion

`TestCongestionStorms` kills a minority at its end only if all members vote. It judged that by the applied list, and so killed one of two voters if a demotion was still in the log ([slow-disk-and-loss](bugs/slow-disk-and-loss.md)).
It now looks at the logs too. Its limits and seeds are unchanged. `TestTwoMembersComeBackIfTheThirdDiesDuringADemotion` succeeds the marked `TestTwoMembersServeDespiteASlowDiskAndLoss`. It stages that history, with a roll,
and demands service within the 45 s of a recovery, where the old test demanded an election within 40 s that the promises rule out.

A model that did not write it agrees that the storm was wrong by the promises, but found both tests **weaker**. The storm kills nobody if any log lacks a vote, even the stale log of a member whose demotion was undone long ago.
The successor plays one seed, begins its 45 s after 2 s, and needs a roll. So the product has not changed: two live members of three still wait for a recovery, and without a roll for an operator.

## A removal that meets a demotion

`TestAFullDiskCostsNoHealthyMemberItsVote` removes a member 10.1 s after its disk has filled. Such a member is now demoted at that very time, and in 1 of 20 plays the leader answered "try again".
The test now does that for up to 10 ms, as package `member` would. Its times, seeds and checks are unchanged.

A model that did not write it found it as strict. Only `ErrBusy` is tried again, which package `member` hides from its callers too, and the removal of a healthy member must still be refused.

## A clean reboot beside a hung disk

The case "a clean reboot" of `TestAMemberThatCannotWriteCostsNoMoreThanADeadOne` came 6 s after the disk hung, and so demanded the haste that caused [stop-demotes-slow-member](bugs/stop-demotes-slow-member.md).
It now comes after 12 s, which is weaker. `TestAStopDuringAnothersSlowWriteCostsNoVote` demands the opposite for the earlier moment.

A model that did not write it agrees that it is **weaker**, and found that the old case was not wrong. Its disk never came back, and a clean reboot in the first 10 s of that now costs a recovery of about 40 s, which a dead member does not.
So the test's name is untrue for those seconds. A leader cannot tell that disk from a slow one, so one of the two cases had to give way. On its advice, `TestACleanRebootJustAfterADiskFillsCostsOnlyARecovery` now plays the old moment again, with one seed and a roll, and bounds the outage at 45 s.

## A thief's claim that filled an honest node

In `TestOneStoreCertificateCannotHoldUpTheRepairOfOtherRanges`, the simulator counted a thief's claimed terabyte as used on the honest target, which is sent nothing. The planner now
[gives up a copy to a full node](bugs/copy-goes-on-to-full-node.md), so the attack ended early, and the mutant "share of a huge copy" passed. The target now reports an empty disk. The checks are unchanged, and the mutant
is caught again.

A model that did not write it found it as strict. The simulator was wrong, the next test in that file makes the same correction, and the attack now lasts longer.

## Mutants whose test ended at the wrong case

`mutant.Caught` ended a run at its first failure, and then demanded certain words. Many tests keep their cases in a map, so another case that the mutant also breaks could come first.
"No mark for resolvers" in `TestEachGuardOfALostCommitIsMissedWhenRemoved` failed in that way. If the first failure has other words, all the cases are now run, and that run must fail with the same words as before.
A mutant that passes gets no second run.

A model that did not write it found it right for cases in a map, but slightly **weaker** for all other mutants. One whose test depends on timing gets two tries at the expected words,
and the first failure is not shown, even if it was a panic or a timeout. A mutant must still fail in both runs, so none that survives is hidden.

## The deaths of a conversion

`TestAConversionAndADropGoOnAfterEveryCrash` no longer counts waits for locks among the calls after which its command dies ([flaky-tests](flaky-tests.md)). Its checks are unchanged.

A model that did not write it found it slightly **weaker**. The command no longer dies just after a refused prewrite, or after any `CheckTxnStatus`, even one that has rolled a dead run's primary lock back.
The cause of the failure in CI is only inferred, so a fault of the product is not ruled out.

## Other changes since d4217329

A model that did not write them compared the tests, simulators and models of 07bb7493 with those of d4217329, and found these changes unrecorded. It only read, here and above, and ran nothing.

| change | is it as strict? |
|---|---|
| `TestARepeatedAdditionIsToldFromAClash` replaced `TestAnAdditionThatOverlapsItselfIsToldSo`, whose new member the simulator could not reach (be794795). | Yes, since feb08631. It gained the clash, but dropped the overlap, which was [the bug](bugs/overlapping-member-add.md). The old test is back beside it, and now proves that the calls overlap. It allows 1 s for the answer, where it allowed 0.1 s. |
| `TestTwoOfFiveMembersDoNotRecoverByThemselvesWhoeverHasVotes` reboots one survivor, and not both (65fbda98). | Stricter, since 61ecc8b8. One reboot catches a mutant of the count of survivors, and the case in which both disks could be old is played again. |
| `TestQuietGatewaysReturnToTheirNamedZone` went with the fix that it tested (266f6c80). | It had passed for a fix that did not work. A new test of that name came with [the fix](bugs/quiet-gateway-stays-abroad.md). |
| A scene of an open bug is played up to 8 times, not 4 (52d9e5bb). | Yes. A bug has more chances to show, and no such scene passes for a fix. |
| The scenes of 48 fixed bugs are deleted. | That is the rule for scenes. But those scripts no longer run on real processes, and this reading did not compare each with its fix's test. |
| The ailment "deleted" of `TestSimulatorWithAnAilingNode` first waited for compactions, and now syncs its deletion instead (931efce1, 5c8f4db4). | Yes. The simulated disk had undone the fault. |
| The store's simulator sends no stray requests, and stays at level 2, while it plays an ailment. | Yes for the storms, which keep both. The new test does not cover a request that strays to a hung node. |
| `decide` in `groupsim` looks at the roll only when the applied index has moved. | Yes. The state changes only then. |
| `spec/resume.pml` lets a member keep a sounder log, and a regrouping or a recovery prefer it. | Yes. That follows the code. Every old check stays, and a new one has a variant that must fail. |
| Six mutants quote new code: `demote-in-five`, `promise-not-durable`, "one zone has most keepers", "a minority recovers by itself", "a keeper has only a wall clock" and "no question goes round a cut link". | Yes. Each removes the same rule, and the same test must fail with the same words. |

One earlier change was not recorded here either. Since b7b7da01 the suite gives a simulator that yields to other tests three times as long before it counts as hung. No limit within a test has changed by that.

## Two mutants that new safeguards had masked

`TestALeaderThatIsPutBackTakesNoTimeFromTheWallClocks` forged an echo of the present moment, which [no longer counts](bugs/late-answer-hides-rollback.md). It now echoes the leader's last message.
The mutant `empty-need-not-promise` now also removes [the check of late survivors](bugs/unpromised-survivor.md). Both mutants are caught again, with the same words.

A model that did not write it found the test as strict: the forged answer still seems to take no time, and now gets past the check of echoes. The mutant is slightly **weaker**. It removes that check for all members,
and so no longer shows that the clause for empty ones is needed by itself. Its test is unchanged, and the check has a test of its own. Neither change hides a fault.

## Scenes that detours had spoiled

Five mutants survived once members passed messages on around a cut link. `growAndPutBack` now cuts its isolated members from each member that it adds, too. `TestAMemberThatOnlyTheLeaderCannotReachKeepsItsVote` now fails at any demotion,
since a member that was wrongly demoted gets its vote back by a detour. Both keep their checks, times and seeds.

A model that did not write it found the second test stricter, since it looks after every event. Its mutant `demote-on-one-word` must now fail with "a member is demoted", and so no longer shows an outage.
`growAndPutBack` is as strict: its comment always asked for a voter that is cut off, and `Isolate` cuts only the members that exist. Neither hides a fault, since it was mutants that passed, and not the product that failed.

## Other changes since 07bb7493

A model that did not write them compared the tests of 1d426ec0 with those of 07bb7493. It only read, here and in the two sections above, and ran nothing.

| change | is it as strict? |
|---|---|
| The mutant "members echo holds" quotes new code (15719c41). | Yes. It removes the same rule, and must fail with the same words. |
| `timeToCommit` leaves its waiting to `comesBack`. | Yes. The conditions and limits are the same. |

## Voters that campaign in turn, and a handover amid finalizing

Voters that refuse a candidate now campaign one after another, so that they do not split the vote. The two tests `TestAVoterWithALongerLogCampaignsSoon...` watched the second of them.
They now have the other voter count as silent, and so watch the first, with the same times. The second voter waits one heartbeat longer than before, which no test bounds. That is weaker.

`TestARollingUpgradeARollbackAndFinalizingUnderLoad` failed once, when the leader handed over to a nearer member 17 ms after `upgrade finalize` had arrived. The command rightly said that its outcome was unknown.
The upgrade tests now repeat a command after that answer, and after no other.

A model that wrote neither found both **weaker**. The repeat had no bound but the test's deadline, and covered every command. It is gone, since [the command now outlasts a handover](bugs/finalize-amid-handover.md).
`TestAVoterWithALongerLogCampaignsSoonUnlessTheCandidateWins` now holds the second voter to its exact tick too. No other reader has checked these two mends.

## A range that shrank to one replica

`TestARangeThatShrankUnseenToOneReplicaGetsIn` had the removed node answer `Unaffected`. It now answers `Left`, as such a node does since [the fix](bugs/only-replica-gets-no-route.md).
The old answers are also what a thief can bring about, so `TestOneEmptyVoterDoesNotLetAnotherClaimToBeAlone` now demands that they change no route. See [its second reading](#the-last-loosened-tests).

## Tests that relied on an unsafe default

A new cluster [refuses timestamps to PD's unwrapped client](bugs/unwrapped-pd.md), which `client-go` has inside. The tests of its other refusals, in `txntest` and
`TestClientGoNeverReachesAThief`, now set `admit_unwrapped_pd` first. The scenario `refused-calls` gives it its start timestamps. Other tests open PD's client with `stockclient.Dial`.

An [unknown client's prewrite](bugs/unknown-client-unguarded.md) needs the coordinator. Package `onekey` and two helpers in `safety` now send the source of package `txn`, and so take the same path as before.

A node [cannot join under a live node's name](bugs/shared-node-name.md). Tests in which one certificate registers several nodes now wait 2 s after the first,
and go on as before. No assertion has changed. These changes have had no second reading.
## A review of the loosened tests

A model that wrote none of the changes went through the list of loosened tests. Its own mends have had no further reader.

| what was loosened | outcome |
|---|---|
| Raft's new leader had 180 ms at both levels. | Level 1 has its 30 ms again. Level 2 [parts the lease from Raft on purpose](timestamp-lease.md). |
| Only a relay's pause of 250 ms was bounded. | `TestNoLengthOfPauseHoldsARequestUpForLong` bounds those of 19, 20 and 80 ms. |
| A range at risk had five twelfths of `repair_wait`, where a tenth is meant. | It has a sixth. |
| A subtest could skip itself unseen. | The suite prints it with its reason. No skip depends on chance. |
| One or two rebooted voters, and a lost zone, wait for a recovery. | That service was removed on purpose ([small groups](small-groups.md), [the zone](double-failures.md#taken-back)). The changed tests in `drill` and `safety` are as strict about answers. |
| `TestAZoneThatIsOnlyCutOffAnswersNothingOnceTheOthersHaveRecovered` went unrecorded. | It needed the unattended recovery that was removed. `TestRecoverBesideAMajorityThatNobodyReachesKeepsTheOrder` covers its timestamps, but not its writes. |
| Some mutants remove two safeguards. | Each safeguard masks the other, so they showed only that one is needed. [Since mended](#the-last-loosened-tests). |
| The simulator lets time lead by 10 s more after any recovery, and not only after one by a roll (a42a644d). | [Since mended](#the-last-loosened-tests). |
| Tests of witnesses run at format level 1. | They stay there. The 23 in `safety` were tried once at level 2, on starved cores, and none reported a wrong answer. Eleven passed, and nine were cut short after 170 s, which shows nothing. |

The other three of those 23 failed, and were not traced. `TestARestoreKeepsARevocationOnlyOnTwoCertificatesWordOrTheOperators` kept a true revocation that level 1 would drop.
`TestAnOperatorCanRecoverPastAStoreThatLies` got a plan where it wants a refusal. `TestARestoreIsRefusedWhileTheClocksAreBehindAStoredWrite` got no timestamp, in a scene that kills its only keeper.

## Two tests that followed fixes of commands

A model that wrote neither change read both.

| test | change and why | as strict? |
|---|---|---|
| `TestADropKeepsTheRawKeysWhoseCopiesAreGone` | It expected [the revival of deleted keys](bugs/convert-after-drop-revives-keys.md). It now demands a refusal, and then starts over. | Stricter. |
| `TestAnUnfinishedRebuildListsItsKeys` | A call for the status used up its mock's first answer. | Yes. |

## Changes that came with the fixes of placement

A model that wrote none of these changes read them. It ran nothing, except where a run is named.

| test | change and why | as strict? |
|---|---|---|
| mutant "rate of an adopted copy" | The function became `topUpRates`. | Yes. It removes more, but test and harm are the same. |
| mutants "wait for a zone", "unheard is not silent", "heat in an outage" | They follow moved or renamed code. | Yes. |
| mutant "the zone keeps its place" | Moved from target.go (choice of a target) to leaver.go (choice of a leaver), and given two siblings. | **No: it is another safeguard.** The old one is now `v.staying = v.others` in `vacancy`, and has no mutant. With that line removed, placesim's `-run 'SilentZone\|Maintenance\|Flapping\|RaisedRule\|AfterAZone'` still passed (1 run). |
| mutant "breaches behind another task" | It left no breaches; now it leaves those of the current need. | Stricter: a smaller fault must be caught. |
| testdata/drain | New wording of the same refusal. | Yes. But the check itself got weaker: see drain-accepted-amid-move and drain-of-displaced-replica-never-ends. |
| testdata/sick | "or crashing" is added. | Yes. |
| testdata/no-majority | It also expects the surplus, and 1 misplaced. `expect still` stays. | Yes. |
| `TestMaintenanceIsRefusedIfNobodyCouldTakeOverTheRoll` | A new refusal; all keepers are marked as reached before the old checks. | Stricter. |
| store/cutlink_test.go, coordinator_test.go, traffic/meter_test.go | Helpers extracted, two fields passed on, a `const` split. | Yes. |
| 8 scenes deleted (6f6c29c9, 57d5f5a4, c8e9a2c2) | Fixed, so deleted as scenes/doc.go says. Each entry names a replacement that exists; I did not read their bodies. | They were expected failures. The replacements are simulator or unit tests, so none of them uses real processes. |
| stock_deadline, revoked_stock, spare_relays, stock_start, stock-start-beside-cut-relay, `ExampleDial` (88b32db1) | They dial with `stockclient.Dial`, or a marked bare client. | Yes: same assertions. spare_relays and stock_start now use the wrapped client, not the bare one. |
| planted_route, txntest/admission (88b32db1) | They set `admit_unwrapped_pd`, so that client-go gets as far as before. | Yes. |

`TestALargeStateTravelsOnceAndInPieces` also takes out the record that now holds deletions after a restore, before it compares states. [A second reader](#the-last-loosened-tests) finds it as strict.

The mutant "maintenance keeps its place" now expects "against maintenance", since that new judgement ends its test first. That reader finds it as strict too.

## The last loosened tests

A model that wrote none of the changes in this table read their diffs.

| change | as strict? |
|---|---|
| `TestALargeStateTravelsOnceAndInPieces` | Yes. It leaves one small record of the plan's out of the restored state. The large records, the comparison and every limit are the same. |
| The mutant "maintenance keeps its place" | Yes. The edit and the test are the same. The judge now fails at the step that drops the replica, before the test counts it. |
| `TestARangeThatShrankUnseenToOneReplicaGetsIn` | Yes, for a node of this release, with the same 5 s of silence. Its fake sent `Left` alone, where a real node adds `Unaffected`. It now sends both, and passes on 25 seeds. The old scene, with a node that knows no `Left`, still gets no route, and a test now demands that. |
| c9c449ce | Yes. The two prewrites keep the path that they had. As an unknown client's, a lack of timestamps could have passed for the refusal that one test looks for. |
| faf6f1a8 | Stricter. Each old case and limit is kept or tightened, and the rest are additions. |

That model also made the following changes, which have had no further reader.

| what was loosened | outcome |
|---|---|
| `v.staying = v.others` had no mutant. | It has one, which `TestADrainKeepsApartFromAReplicaThatIsAway` catches. |
| Some mutants of `groupsim` switch off a second safeguard, which would make up for theirs. | Each such test now runs again with its own safeguard back and the other still off, and must pass. So each of the two is shown to work by itself. All pass. |
| `groupsim` let time lead by 10 s more after any recovery. | No recovery or restore has an allowance now, even by the roll, which is stricter than before a42a644d. The storms pass. Three scripted scenes set their own: one has clocks that are 9 s fast, one allows the 2.4 s by which a survivor's kept time drifts in five minutes, and `successor` skips the plan's wait. |
| No test played the events of `bench all`. | `TestTheCommandPlaysEventsOnARealGroup` is back unchanged, among the quiet tests. |
| Tests of old disks in `store` ran only at level 1. | `TestScenesOfLevel1PassAtLevel2` plays 16 of them at level 2 as well, where they passed on ten seeds. See below for the others. |
| The marked tests of `client-go` went. | **Removed on purpose.** They demanded a safety of that client which [is no longer promised](../docs/pd-compatibility.md#client-go), even when it is admitted, since no server sees those faults. The servers' guards for an admitted one keep their tests, such as `TestAnOldCommitTimestampIsRefusedWhoeverServedTheRead`. |
| Twelve tests meet less contention, and CI runs neither `make race` nor `make check`. | **Still weaker.** The twelve judge latency or forbid any error, so beside other tests they would fail by chance. The two targets would add far more than CI has room for, and must be run by hand before a release. |

Of 55 tests of level 1 in `store`, 30 passed at level 2 on one seed. Fourteen of those were not kept there: most look only at the stamps of level 1. The other 25 failed, and none by a lost write or an old value.
Most wait for an attestation or a check of stamps, which the notaries replace on purpose. `TestARestoredLeaderServesNothingBeforeItsNextHeartbeat` and
`TestALeaderThatWasAwayDoesNotServeOnTheWordOfAnUncheckedNode` fail by serving the right value: they plant a doubt that only level 1 keeps. Those causes were read from the messages, and not traced.
The tests of level 1 in `safety` and `drill` are as [the review](#a-review-of-the-loosened-tests) left them.

## Changes for unplanned elections

A model that wrote none of these changes read all since 6cece6d9, beside [their causes](flaky-tests.md#elections-that-no-test-had-planned). It ran none of the changed tests.

| change | was the test wrong? | as strict? |
|---|---|---|
| The connection of `safety`'s storage tests follows the leader | Yes. It took the first leader to stay. | Yes. A failed call still fails. Each test that must ask a cut-off or recovered member has a connection of its own to it. |
| `TestALeaderThatReachesNoKeeperRenewsTheRollThroughTheOtherMembers` | Yes. It forbade an election. | Stricter. Another leader's renewals no longer count. |
| `TestARevokedStorageNodeIsNotCalled` has one member | Yes. It judges the client, and took one outcome of the command for granted. | Yes, for the client. It no longer revokes an only keeper in a group of three. |
| `TestAnEmptyDiskAtATakenAddressReplacesTheNodeThatTookIt` has one member | Only in part. [The manual](../docs/storage-node.md) says that the empty node takes the silent one's place, and makes no exception for an election. | **No.** The assertions are the same, but the case that failed is left out. It costs time, and no answer. |
| `TestPowerCutWithTwoNodesGone` repeats `node remove` | Yes. A new leader must refuse at first. | For the data, yes. **Looser** for the command: any error is now borne for two minutes. |
| `labtest.Run` repeats one refusal for 5 s | Yes. The refusal itself says to try again. | Nearly. No test expects that refusal, but it is also borne where no election came. |
| An old benchmark that fails to open is started once more | Yes. That failure is the old client's, and comes before any answer. | For answers, yes. One such failure in a row passes. |
| `TestEveryRangeHasARouteSoonAfterARestore` is quiet | Yes. Its limit measured the machine. | The load and the limit are the same. It meets less contention. |
| The suite compiles under `nice` | No test changed. | Yes. |
| Mutants of `roll` and `groupsim` are moved, and others added | No. | Stricter. Each old one keeps its edit, test and harm. |

Three later changes have had no second reader. `TestRouterOutlivesAllTheMembers…` gives the router two minutes to hear of each new member, where it had a fraction of a second. `TestLookingAndMovingByHand` has one member, so its commands are no longer forwarded. `TestNoFrontendConfirmsALeaderWhoseClockHasGoneBack` needs one clean round of three,
so it would miss a frontend that confirms only now and then. The case that the test of an empty disk left out now has [a marked test](bugs/new-leader-forgets-that-a-node-moved.md).

## One tolerance for gateways and frontends

`TestALateProofIsDroppedWithoutBlamingTheRelay` demanded that a gateway accept a proof of 0.4 s beside a voter that lags by 1.4 s, and one of 1.9 s beside equal clocks. That was [the bug](bugs/racing-clock-beside-lying-relay.md).
It now demands that the first be dropped without blame, and that the limit be 1.5 s exactly. Its three mutants, "a gateway counts an old voter" and `prompt-check-has-slack` quote the new lines, and remove the same safeguards.

## Dropping release 0.1.1

These went with [the code that they tested](dropping-0-1-1.md).

| tests | why, and what covers the rest |
|---|---|
| `TestAPassGoesWithTheMemberThatGaveIt`, `TestARecoveryLeadsNoGatewayBackToAStolenSecret`, `TestARecoveryForgivesOnlyTheRelaysThatToldOfIt`, `TestAProofThatWasHeldBackOverALapseIsRefused`, `TestAPassProvesNothingWithoutVouchers`, `TestNoThiefLeadsAGatewayBackToTheSharedSecret`, `TestARenewedPassTakesOnlyTagsOfItsOwnSecret`, `TestAProofOfTheFormerReleaseIsTaken`, `TestTwoConnectionsFromOnePortGetDifferentPasses` | The client has no pass. `TestAKeyCountsOnlyWhileItsGiverIsInGoodStanding` and `TestOnlyKeysOfTheOwnClustersLatestGenerationCount` ask the same of members' own keys. |
| `TestASharedSecretLapsesUnlessMostVotersVouch`, `TestVouchersAreRenewedThroughOrdinaryFaults`, `TestOnlyAVoterWithNoFinalizingInItsLogVouches`, `TestMostMembersKnowOfFinalizingBeforeItTakesEffect`, `TestAMemberThatMissedFinalizingLeadsNoGatewayToTheSharedSecret`, `TestTwoServersThatMissedFinalizingLeadNoGatewayToTheSharedSecret`, `TestTheRefusalToEndorseAStaleMemberIsMissedWhenRemoved`, and the scenario `upgrade-secret` of `check` | They bounded the shared secret's life after finalizing. No server and no client of this release uses it at any level. |
| `TestARevokedMembersSecretProvesNothing`, `TestRunningGatewaysLeaveAStolenSecretAndKeepHonestRelays`, `TestAGatewayThatReachesOnlyRelaysLeavesAStolenSecret`, `TestARunningGatewayHearsOfARevocationThroughARelay`, `TestAStolenRelayCannotLeadAGatewayToAPassOfAStolenSecret`, `TestAGatewayThatIsLeftWithAThiefLeavesAStolenSecret` | Each forged a proof with the shared secret. `TestAMembersSecretGoesWithItsCertificate` forges one with a member's own, at a new gateway and at one that hears of the revocation through a relay. |
| `TestFinalizingRetiresTheSharedSecret`, `TestABackupLacksTheSecretOfThePasses`, `TestFinalizingLevel2UnderLoad` | `TestFinalizingFromLevel1UnderLoad` checks all three on disks that 0.1.1 has written. It stops every server where they rolled. |
| `TestAUselessPassReplacesEveryOther` | `TestAnOldGatewayIsMadeToDropItsPass` checks the bytes that 0.1.1 reads. It no longer runs that release's parser. |
| `TestAMemberThatMayHaveAnOldDiskLeadsNoGatewayToTheSharedSecret` | `TestAMemberWithoutAStateGivesNoKey` keeps the case that still matters. |
| `TestALookupForALeaderOfTheLastReleaseIsLeftToACall`, `TestALookupThatIsGivenUpDoesNotCloseItsConnectionToTheLeader` | Lookups are not forwarded over HTTP. |
| `TestTheUpgradeFromLevel1AndARestoreOfItsBackup`, `TestGatewaysOfLevel1WorkThroughAnUpgradeAndARollback`, `TestAVoterRebootsBesideAVoterOfTheLastRelease`, `TestARelayThatCannotCarryTheLeadersClockServesByDetours` | Servers of 0.1.1 are refused, which `TestServersOfLevel1AreRefusedAndToldWhatToDo` checks, with that release's gateways. `TestTheDisksAndBackupsOfEachReleaseOpenWhole` restores its backups. |

These mutants went with their safeguards: "the shared secret can come back", "a held answer outlasts the shared secret", "a pass needs no vouchers", "any two vouchers are enough", "a voucher lasts for good",
"any member vouches", "a member vouches until it has applied finalizing", "an old disk speaks of the shared secret" and `old-release-unverified`. "A gateway compares no clocks" and "a relay can leave the clock out" quote new lines.

These tests were changed:

- The two rolling upgrades from the last release, and the scenario `upgrade` of `check`, begin with 34cd99f6. The old gateways now also run through finalizing, and are no longer started twice. The new gateways at relays are pinned there, so each of their answers has a proof.
- `TestRawKeysThroughAnUpgradeARollbackAndTheirConversion` and `TestAnUpgradedClusterAdmitsClientGoUntilItIsFinalized` stop every server where they rolled. The first no longer has a new node follow an old leader. A new node still applies the old raw writes that it has missed.
- `TestFinalizingAmidFailoversKeepsTheOrder` begins with this release at level 1, where it had a build that read no other level and gave out passes.
- `TestFinalizingWaitsForEveryNode` and `TestAnOlderNodeIsTurnedAway` use a node of level 2, since another guard now refuses one of level 1.
- The greedy relay of `starvation_test.go` tells a grant by 16 more bytes, since every frontend now asks for the clocks.

## The library for storage nodes

`TestServingListsAreSentOnlyWhenTheyChange` and `TestASessionThatEndsReadsNothingOfItsLastEvent` moved with their code, from `internal/store` to `nodekit/uplink`. The first keeps its cases. The second now runs the last event on another goroutine.
The three tests in `internal/store/newstream_test.go` reach the reporter through its methods, and move the node's tick where they used to move a deadline. Their two mutants moved there from `internal/placement`, and remove the same safeguards.

## Commands that need a second word

Tests and `check` now give `--lone-member` to commands that call a group of one under TLS, as the manual tells its operator to. Their assertions are the same.
`TestAnOperatorsCommandDoesNotGoToARevokedMember` is stricter: it excused a command that had heard no honest member for 2 s. Its mutant now drops the survey's verdict, where it skipped the survey.
`TestEachRoleIsHeldToItsRights` leaves the new role `observer` out of its part on Meridian's own protocols, which `TestAnObserverOnlyObserves` covers.

## The one rule for recoveries

[A recovery now asks](asking-the-operator.md) where it went on, so these tests changed. The model that wrote the rule made the changes, and wrote the last column.

| test | what changed | as strict? |
|---|---|---|
| `labtest.RunNaming`, torture, `check`, the simulator's operator, and tests that gave their own flags | They state the true time when asked, and use the member's own certificate. Nodes that never return are named in `--disk-lost`. | Yes. |
| The simulator's replaced majorities and roll storms, `TestAnOldMajorityCannotServeAgainByRemovingTheKeepers`, `roll-majority` in `check` | The operator falsely names a majority that is only cut off, where no name was needed. The storm with copies names nobody. | Yes. The roll alone must still stop it. The storm with copies no longer recovers from a minority. |
| The three tests in `second_recovery_test.go`, `TestBesideNamedKeepersTheClocksHaveAMargin` | The operator's clock is as slow as the others. Silent keepers are given up. | Yes, and their mutants are still caught. |
| `TestBesideNamedKeepersThoseThatRanOnHaveKeptTheTime`, `TestBesideNamedKeepersThoseWithAnOlderRollHaveKeptTheTimeToo` | Merged into `TestBesideNamedKeepersThatRanOnSlowClocksKeepTheOrder`. Their two mutants went with `keptMillis`. | Yes, with the time stated. |
| `TestARestoreBesideOnlyTheKeepersThatAnotherNamedProtectsAHold` | The first restore is refused until enough keepers are started. It has 13 splits, where it had 3. | Yes. |
| `TestNamedKeepersThatHaveRunSinceMisleadNoRestore`, `TestNamedKeepersMisleadNoRestoreOfALaterBackup`, `TestAPlanWarnsIfTheNextCouldHearOnlyTheKeepersThatItNames` | Deleted, with the warning and its remedies. | The row above covers the scene. |
| `TestClocksThatAreBehindTheBackupBoundNothing`, `TestClocksThatAreBehindAStoredWriteBoundNothing`, `TestARestoreThatBelievesSlowClocksIsCaught`, `TestBesideANamedKeeperTheFloorNeedsTheClocks` | Replaced by `TestAStatedTimeMustFitTheEvidence`, `TestWithoutARollNoClockOrReadingSparesTheTime`, `TestBesideANamedKeeperTheFloorNeedsTheTime` and their mutants. | Stricter: no clock suffices. |
| `TestANamedKeeperDoesNotShowThatTheOldGroupStops` | Two members survive, since one alone is now always asked. | Yes. It would otherwise miss its mutant. |
| The three tests in `safety/slow_clocks_test.go` | They demand the refusals that they only allowed. The first has no roll now, and `TestTheRollLetsARestoreGoOnWhileTheClocksAreBehindItsBackup` is its old scene. | Stricter. |
| `TestARangeThatWasRebuiltElsewhereWaitsForNodesThatAreOnlySwitchedOff`, `TestHeirsThatAreOnlySwitchedOffOutlastTheSurvivorsDisk` | The restore must be refused, and goes on once some of those nodes are started. | For the data, yes. The second no longer checks which command `status` prints. |
| `TestASuspendedPairWaitsForItsWitnessAfterARestore`, `TestADrainedNodeStillExposesAnOldDiskAfterARestore`, `TestADrainedSurvivorStillTellsOfItsRebuildAfterARestore` | They run at format level 1. With a roll, their restore is now refused. | The same steps and assertions, but **no longer at level 2.** |
| Tests and scenarios in which half of the keepers are away and return, such as `TestRemovedMajorityIsTakenBackAfterARestore`, `TestNodeRemoveSparesTheMajorityOfARangeThatHasNoRoute`, `TestNodesThatWereGivenUpUnnamedStayGivenUpAfterARestore` and `TestPDsHTTPAPIGivesNoRouteFromBeforeARecovery` | They pass `--ignore-store` for those nodes, which is the one way left to reach their scenes. | The assertions are the same. No range waits for an ignored node as a witness. |

## Old members' disks

A recovery that may lack the latest roll now [asks for the members' disks](bugs/old-members-return.md). The model that wrote that made these changes, and [another has read them](#a-second-reading-of-disks-vouching-and-links).

| test | what changed | as strict? |
|---|---|---|
| `labtest.RunNaming`, `check`, the simulator's operator, and tests that gave their own flags | They name the members in `--disk-lost`. Simulated storms and some scenes still bring those back on old disks, which is harsher than the promise. | Yes. |
| `TestOldDiskFromJustAfterARecover` | The two lost members are emptied. The old disk in question is the third's. | Yes, for that disk. |
| Torture's fault `recover` | It empties the members that it had to give up. | **It checks less** without storage nodes, as CI runs it. A run with three nodes passed once alone. Five at once on four cores of a saturated machine made no payments even before the fault, so it was not added to CI. |

## Changes that shortened CI

[These](ci-in-twelve-minutes.md) changed how tests are built and started. No test was deleted or renamed. The model that made them wrote the last column.

| tests | what changed | as strict? |
|---|---|---|
| `TestSimulatorCatchesMutants`, `TestStrainedSimulatorCatchesMutants`, the mutants of `TestSimulatorWithAnAilingNode` | Their three loops are now `expectVerdict`, which tries a kept seed first. | Yes. The kept seed counts only if it is among those that the search would try. |
| `TestEachMissingRuleIsCaught`, and each `mutant.Caught` whose test uses `eachSeed` or `runStorms` | The mutant's process first runs the kept seed alone. | Yes. That run counts only if a line names both the harm and a seed, and the seed is within the storm's own. Controls run all seeds. |
| Every `mutant.Caught` | Under the suite, the switchable mutants of a directory share one build, where those of one test did. | Yes. One mutant is switched on at a time. |
| Every `mutant.Binary` | Under the suite, switchable mutants of a directory share one `meridian-lab`, which a script starts with the switch set. | Yes. Each edited function has one more comparison. A mutant that the shared build lacks gets its own. |
| Those of `clienttest` | They use the shared `meridian-lab`, and do not each link one. | Yes. It is the same program. |
| Those that run an earlier release | The release is built without `-trimpath` and debugging information. | Yes. |
| The Spin models | A search that ends within 6 s is compiled by tcc, and has smaller tables. Any other is run as before. | Yes. A search that meets the smaller depth is repeated. All 293 verdicts are the same, and so were the 76 counts of states that we compared. |
| Tests that need the seeded runtime, or were recorded at over 1 CPU-second or 10 s | They are in `make faults`. `make test` runs no linter, and builds without cgo. | CI runs them all, and the linters, with cgo as before. **`make test` checks much less.** |
| The dashboard's and the Python client's tests, the linters and Spin | They run beside the suite, and not before it. | Yes, with more contention. |

## Two mutants that the refusal of old answers had masked

[The two remainders](bugs/late-answer-hides-rollback.md) each made up for an older rule in its scene. `uncounted-leader-grants` now also lets a forgotten answer set `confirmed`, and its control run shows that its own rule suffices without that.
`late-time-is-followed` also lets an answer from before a pause set the clock. Their tests and harms are the same.

## A second reading of the changes since 34cd99f6

A model that wrote none of them read "Scenes in simulated time", and every section from "One tolerance" to here, beside the diffs. It also [undid 20 fixes](simulated-scenes.md#fixes-that-were-undone).
Every test that is gone is named above. It did not run `check`, and only skimmed the tests that follow moved or renamed code.

| change | verdict |
|---|---|
| Scenes in simulated time | As strict, with the limits below. A skip fails the scene, a panic in any process ends it, and so does a call that is not simulated. Each of P1 to P9 keeps a real scene. |
| `late-time-is-followed` | **It checked less, and is mended.** It had no control run. With `ageOfReading` returning 0, its scene passed. The new control run fails then. |
| `TestASeedReplaysExactlyUntilGarbageIsCollected` | It checked less, and the old test was right. The old test has since returned, with the fix. |
| `uncounted-leader-grants`, and the limits of late proofs | As strict. The first has a control run. The limits only refuse more. |
| Kept seeds and shared builds | As strict. A kept seed must fail with the expected words, or the search runs. A mutant that a shared build lacked would pass, and so fail its test. |
| The three tests of witnesses at level 1 | **They check less.** No scene takes those steps at level 2 or 3, where the restore is refused. The two with a drained node were tried, and still catch their bugs. |
| Scenes that pass `--ignore-store` | Their assertions are the same. Three of the four that were tried catch their bugs. The fourth missed its bug at 34cd99f6 too. |
| The storm with copies | It reaches less, since a recovery at a minority is refused. No storm has both a copy and an operator who names members falsely. The promises exclude such names. |
| The two mutants that went with `keptMillis` | That code is gone. One belonged to `TestBesideNamedKeepersOneLeapingClockMovesNoTime`, which stays and has no mutant now. |
| Dropping 0.1.1 | Each test and mutant that went guarded code that went too. One loss: no test has a new storage node follow an old leader's raw writes. |
| The library for storage nodes, second words, the upgrades and Spin's quick searches | As strict, or stricter. |

The simulation has these limits:

- **CI runs a moved scene's mutants on real processes, and the scene itself only in simulated time.** So it shows neither that the simulated scene would catch the mutant, nor that the real one passes without it. The mutant must still fail with its own words. `make real` shows the second.
- A scene gets 600 processor seconds, and its files are real. Apart from collections, we found one way to the real clock: `isOlderThanBoot` compares a file's real date with simulated time. Only a marker of 0.1.0 gets there, and no scene has one.

These changes were not named above:

- "A copy ends the reserve" and "any verified disk ends the reserve" now make the same edit as "no majority is suspended". Their finer rules went with `endsReserve`, whose successor refuses more. Each keeps its own test.
- `restoreUnderSlowClocks` demands a request for `--off-by`, where it demanded one for `--accept-slow-clocks`. `TestAnOldDiskAtItsNotarysAddressGivesNoOldValue` ignores the two nodes that it named.
- Hand-made storage nodes in `safety` and `check` send a heartbeat first, or their false reports would go unread.
- Five tests lost `knownbug.Expect` with their bugs. The two in `safety` also gained cases.

## Cores of their own

- `TestFrontendsGiveUpLoopsOnlyWhileTheyShareCores` and its mutant went with the rule that read the roster. The tests of package `cores` demand the same of the new rule: an even division, none among
  frontends that are kept apart, and that no liar or squatter takes more than half of the loops.
- `TestOnlyAQueueThatAPauseHasLeftIsKeptFromThePacer` and `TestAFrontendSaysItIsOverloadedOnlyWhileThatLasts` gained cases.

## The linger from load

`TestTheLengthOfPassesMovesALinger` and its mutant went with [the rule that they guarded](linger-from-load.md). `TestTheLingerSettlesWhereTheBurstsJustFit` checks the new one. `TestAStallLeavesNoLongLingerBehind` and
`TestOthersNeverLingerForALiar` now give the tracker a load, and keep their limits. The mutants of the first and of `TestAFloodsLingerIsSoonDropped` remove the new rule's safeguards.
The mutant of `TestANeighboursCollectionsDoNotKeepALoopLent` demands more idle time, since the count that it reset is gone. `TestStarvedThreadsGetMoreCores` spells out the numbers of reviews that it had.

## Vouching and foundings

- `TestANodeWhoseDataMayBeAheadIsTurnedAway` splits the first range before it reports another, and `TestWhatVettingHasFoundOutlastsAFailoverAndARestore` really gives its empty node a range.
  The second demanded that a forgotten node be let in on its own word, which was [the bug](bugs/silent-node-moves-in.md). It now demands a refusal, and then entry once a range vouches.
- `TestANodeOfAnEarlierMeridianClusterIsSentToRestore` has a floor, and checks after a restore too. Its nodes name their founding, so the bootstrap itself is refused, and not the next heartbeat. Its two mutants remove the new check.
- Hand-made storage nodes in `safety`, `hostile` and `check` say that they have no timestamp, or their false reports would be refused before the guards under test.

## Links without connections

- `TestAFleetConnectsToAMemberAtAFixedRate` moved to package `fastlane`, and runs real links with the same limits. `TestNeitherASmallFleetNorARelayWaitsForATurn` and
  `TestOnlyALargeFleetBacksOffForSeconds` moved to package `gateway`. The last demanded a pause that doubles to 16 s, and now demands the spread of 8 s that has replaced it.
- The mutants "a handshake needs no turn", "a fleet does not back off" and "a session serves before it is admitted" edit the new places of those safeguards. Torture's gateway that never gives up on UDP needs a second edit, in the keeper.
- `TestGatewaysAreServedThroughEveryFaultOfSingleFlows` is marked as needing idle cores. At the lowest priority under a load of 300, its gateways were served, but `status` rightly called the disks slow.
- `TestBadFramesCostOnlyTheirOwnSession` took a Gone, which its own junk had drawn, for an answer. It now passes over a Gone for another session.
- `TestAPolledClientReadsAndRetriesThroughAFrozenFrontend` demanded an order among three requests that wait together, which P1 does not promise, and failed on that once.
  It now demands that they differ, and that each is above all that came before they were made. The failure did not recur with a log, so that cause is inferred: a timestamp below the batch's floor would have been 0.

## The heap

- `TestASmallHeapGetsItsGarbageWithoutAHighPercentage` demanded the ballast, which was [a bug](bugs/ballast-counts-against-memory-limit.md).
  `TestASmallProcessCollectsSeldomUnderAMemoryLimit` demands the garbage, and `TestASmallHeapsPercentageHasABackstop` the bound on a heap that grows suddenly.
- The mutants "later changes are confirmed too" and "floors are not synced" edit the new places of those safeguards.

## Saturated gateways, and shared event loops

- The leader is [no longer spared](saturated-gateways.md) without relays. So `TestTheLeaderSharesTheLoadOnlyWhileTheFollowersPace` became `TestTheMembersShareAPeakFromItsFirstSecond`, with the same
  bounds on the share, now for every member and from the start. `TestGatewaysSpreadByCapacityAndSpareTheMembers`, `TestGatewaysDoNotRushBackToAFrontendThatHasWoken` and
  `TestRetriesDoNotFeedAnOverloadAndNobodyStampedes` expect the leader to have its share, with the same slack.
- `TestRostersWithoutZonesMoveNobody` caught its mutant only because gateways left a spared leader. One zone now announces three times its load, and the others are as near.
- `TestAGatewayOnARelayGetsItsRoutesThroughItOrElseDirectly` reached the relay for the same reason. It now takes new gateways until one has drawn the relay.
- `TestRoutesThatLieBehindAnAnswerAreRead` tested when an edge-triggered reader goes on. Reading is now level-triggered, and `TestADatagramThatLiesBehindAnotherIsRead` has the mutant.
- `TestAnElectionAtSaturationDrawsOneRetryFromEachGateway` and its mutant went with [their rule](saturated-gateways.md#the-options-that-lost).
- `TestOnlyAClientsLatestTimerFires` moved to package `eventloop`, with the heap of timers.

## Data that the clock has passed

`TestANodeWhoseDataMayBeAheadIsTurnedAway` and `TestWhatVettingHasFoundOutlastsAFailoverAndARestore` demanded that a node be let in once the clock was past its data, which was
[the bug](bugs/clock-lets-later-node-in.md). The first now demands a refusal, and the step of the second became `TestALaterNodeWaitsUntilNoOlderTransactionCanRead`. Three mutants quote new lines.

## A second reading of disks, vouching and links

A model that wrote none of them read "Old members' disks", "Vouching and foundings", "Links without connections", "The heap" and "A leader whose file is old" beside their diffs. It ran only the tests of the second.

| change | verdict |
|---|---|
| Tests that name members in `--disk-lost` | As strict. Only flags and the words of refusals changed, and no assertion went. |
| `TestOldDiskFromJustAfterARecover` | As strict for the disk that it puts back. |
| Torture's fault `recover` | **It checks less,** as its entry says: without storage nodes, no member that missed a recovery returns on its disk. `TestAnOldMajorityThatIsStillAliveIsFenced` and the storms still do that. |
| Vouching and foundings | Stricter. The step in which a new, empty node joins after `init --cluster-id` went, and `TestInitTakesNoReferenceNodeThatAnotherFoundingHasServed` now takes it with a real node. |
| The three tests of a fleet's turns | As strict for the rate, which is now checked in each second. They give a link its spread by hand, and no mutant takes it out of the client. The spread of 8 s is a change of the product. |
| `TestAPolledClientReadsAndRetriesThroughAFrozenFrontend` | It demands less than it did, and just what P1 does. A repeated timestamp, a zero, or one below an earlier round still fails it. |
| `TestBadFramesCostOnlyTheirOwnSession`, `TestAGatewayOnARelayGetsItsRoutesThroughItOrElseDirectly` | As strict. A Gone for the test's own session is still not passed over. |
| The two tests of old and damaged files | As strict for routes. The second no longer shows that the damaged member's own map becomes whole. |
| The tests of the heap | As strict for the garbage. The old bound on the percentage has become one on the bytes, which is checked only as arithmetic. |

[A third reading](#a-third-reading-of-cores-shares-and-vetting) took the sections that it left.

## A leader whose file is old

`TestAFileThatIsOldOrDamagedGivesNoOlderRoute` became `TestALeaderWhoseFileIsOldHandsOverToOneWhoseFileIsNot` and `TestAFileThatIsDamagedGivesNoOlderRoute`, with the same
assertions. Such a leader now hands over, so the first cuts it off while it checks that no route is given. The second counts the routes that are given out,
and not those in the map of one member, which failed under the race detector when that had handed over.

## A third reading of cores, shares and vetting

A model that wrote none of the changes since be9a5364 read those to existing tests, mutants and marks. Its verdicts are model-labelled. It ran only the two trials that the table names.
Every test that is gone since then is named in this file, and no `//suite:` mark was changed or removed. The new tests of `flows_test.go` have marks of their own.

| change | verdict |
|---|---|
| The tests of package `cores` | As strict for the division, for frontends that are kept apart, and for half of the loops, whose mutant remains. **They check less in one point:** none shows that a frontend gets its loops back when a neighbour leaves during the peak. In a trial on their fake machine it did. |
| The cases added for pauses and overload | Stricter. The old cases are unchanged. |
| The tests of the heap | The old test was wrong, since only ballast could meet its bound on the percentage. **The new ones check less of the garbage:** a process must gather half of a frontend's budget, and not nine tenths. The whole is checked only as arithmetic, and a storage node's budget not at all. The memory limits are new checks. |
| `TestTheMembersShareAPeakFromItsFirstSecond` | Stricter for shares, at the same capacity for each gateway. **It checks less of the moves,** which it bounds in one second, and not in each of three. Its last step went with the rule that spared the leader. |
| The three tests in which the leader now has its share | As strict for the new rule, with the same slack. That the named frontends carry 95% is now always true in two of them, since they name all. |
| `TestRostersWithoutZonesMoveNobody` | Stricter. Gateways have more reason to leave, and still none may. Its mutant is unchanged. |
| `TestAGatewayOnARelayGetsItsRoutesThroughItOrElseDirectly` | As strict. One gateway must still send all 20 lookups through the relay. |
| `TestADatagramThatLiesBehindAnotherIsRead` | As strict for the safeguard that is left, and it has the mutant. Unlike the old test, it runs a loop without a client. |
| `TestOnlyAClientsLatestTimerFires` | As strict. It gained a client that leaves. The timer that is cleared and set again now gets its old time, and not a later one. |
| `TestAnElectionAtSaturationDrawsOneRetryFromEachGateway` | It came and went with its rule, after be9a5364. |
| "Data that the clock has passed" | Stricter. The old steps demanded the bug. Earlier data is still let in with a floor, and later data exactly when the safe point reaches it. Two mutants are new. |
| `TestALeaderWhoseFileIsOldHandsOverToOneWhoseFileIsNot` | As strict. Being cut off does not silence that leader by itself: with the mutant "any file is previewed", it gave the old route, and the test failed. |
| `TestAFileThatIsDamagedGivesNoOlderRoute` | As strict for what is given out. As the second reading says, it no longer shows that the damaged member's own map becomes whole. |
| `TestAPolledClientReadsAndRetriesThroughAFrozenFrontend` | The old test was wrong, and the new one demands all that P1 does. |
| `TestBadFramesCostOnlyTheirOwnSession` | As strict. It passes over only a Gone for another session. |
| The quiet mark of `TestGatewaysAreServedThroughEveryFaultOfSingleFlows` | As strict for flows. Its faults, limits and assertions are unchanged, but it no longer meets crowded cores. |

These changes were not named above:

| test | what changed | as strict? |
|---|---|---|
| `TestFromNothingToASecuredClusterAndANewCertificate` | It demanded a warning for new certificates of two days, which was [the bug](bugs/short-lived-certificates-block-restarts.md). It now demands HEALTHY for those, and the warning for ones with four hours left. | Stricter. |
| `TestARestoreRefusesARunningMembersDirectoryBeforeItActs` | It gives `--disk-lost` in place of `--switched-off`, or an earlier refusal would end the command. | Yes. The assertion is unchanged. |
| `TestStatusWarnsOfAnExpiringAuthorityUntilEveryServerHasLeftIt`, `TestAChainLastsAsLongAsItsShortestLinkAndOneChainIsEnough` | The first expects "soon", and not "within two weeks". The second compares the two fields that an expiry had before. | Yes. |
| `TestKeepersThatCouldServeTheOldGroupAreAskedFor` | It demands a request for the members' disks, where it demanded advice to empty them. | Stricter. |
| `TestLingeringShortensTheLongestWaits` | The case "a second after a flood" is called "1.5 s after a flood". | Yes. It still measures from one second after, so the new name is wrong. |
| `TestAStallLeavesNoLongLingerBehind`, `TestAStockClientIsBroughtToItsOwnZone`, `TestTheCommandPlaysEventsOnARealGroup` | A new signature, a shared helper, and two more events. | Yes. |
| `TestALinkBacksOffIfItsSessionsDoNotLast`, which came after be9a5364 | It timed a real link's Opens, and now reads the count of tries after one step of the keeper. | **It checks less:** the rule and its mutant, but not that the Opens slow down. |
| `TestALoopKeepsItsCoreWhenItChangesThreads`, likewise | It became `TestALoopIsMovedAwayFromTheOtherThreads`, since [a loop no longer changes threads](own-cores.md#gos-preemption). | Yes, for the pinning that is left. |
| Mutants of errands, redials, late rosters, lingering, editions, lookups, routes, pins, newcomers and the roll | They quote the moved or renamed lines of the same safeguards. | Yes, by the same tests. |
| The mutant "later changes are confirmed too" | Two fields became one, so it now also keeps a reported range fresh. | It is a larger fault than before, with the same test and message. |
| `TestSimulator` and its variants in `internal/store` | They damage no further disk while a key has no route. Seed 259 took a second replica from the half of a split that had yet to report. | Yes. That range had lost its majority, which P4 does not cover. |
| The tests of `internal/store` that ask whether a replica is down | Their coordinator adds [the leader's list of unheard peers](zone-as-news.md), as the real one does. The test of a leader that is cut off now sees a repeated report by its term. | Yes. |

## Deals and copy slots

| test | what changed | as strict? |
|---|---|---|
| `TestScatterAndSplitRegionsSendCommands` | It scatters two ranges that share their nodes, since [one range is even by itself](spreading-a-span.md). | Yes. It awaits the same command. |
| The transcript `stand-ins` | Repair chooses other targets now, so it asks to merge ranges 27 and 28, which lie as 2 and 3 did. | Yes. It shows the same two refusals. |

## Elections in lists

| test | what changed | as strict? |
|---|---|---|
| The simulator's mutant "a leader serves before it has applied" | It also removes a read's wait for stored entries, which [now hides](bugs/forgotten-commit.md) that flaw from clients. | It is a larger fault, with the same verdict. |
| The storage simulator's runs that switch the format level | They go on from level 2 to the newest, a few seconds later. | They meet more, and spend less time at level 2. |
| The storage simulator's judge of evicted nodes | A damaged disk stays suspect while any other process is paused. In seed 120 of 1162a21f, a hung original woke for an instant and sent a stamp to a paused peer. The judge trusted the clone, since no peer held that stamp yet, and the peer then read it and exposed the clone. The manual says that both disks are set aside then. | As strict for disks that were never damaged. The next damage waits for the pause to end. With the change the seed passes, but its trace departs at 25.8 s, during that pause, and no longer has the eviction. |
| The tests in `waking_test.go` | They schedule every replica themselves, with no head start for the lists. One peer's word that it took the node for dead no longer does that. | Yes. The assertions are unchanged. |
| `TestAnswersToAPeerAreShort` | Its false list names range 1 in term 1, since the term 0 now takes a range out of a list. | Yes. |
| `TestAnIdleNodeAsksNoReplicaAndSendsNoList` | It ages the acks where it deleted them, and `checkResting` also compares acks with the lists. | Stricter. |
| Mutants of resting, waking, following and the notaries | They quote the moved lines of the same safeguards. | Yes, by the same tests. |

## A second reading, from the linger from load to elections in lists

A model that wrote none of these changes read every changed test between adf94f01 and 1162a21f against its diff.

| entry | as strict? |
|---|---|
| The linger from load | Yes. Of the deleted test, "a linger ends" and "none starts" are still checked by the two last cases of `TestLingeringShortensTheLongestWaits`. One case there got its old name back. |
| `TestSimulator` damages no disk while a key has no route | Yes. The same check decides when a run has recovered, so that now needs every key routed too. |
| The tests that ask whether a replica is down | Yes. The test of a cut-off leader still demands three further reports, and the dead replica in each. |
| Deals and copy slots | Yes. Both await the same command and the same refusals. |
| "A leader serves before it has applied" | **No.** With two safeguards removed, nothing showed that the first is needed. It has a mutant of its own again, in `TestRemovedRulesOfRestAreCaught`. |
| Runs that switch the format level | **No.** No run recovered at level 2 any more, where every upgrade from 0.2.0 stays until it is finalized. Half of these runs stay there again. |
| `waking_test.go`, `TestAnswersToAPeerAreShort`, `TestAnIdleNodeAsksNoReplicaAndSendsNoList`, and the moved quotes | Yes. Only their set-up changed. |
| The judge of evicted nodes, which changed later | Yes, by reading. It excuses only a disk that was damaged, and only until the pause ends. We did not read the trace of seed 120. |
| The three scenes of keepers with `//suite:steady` | They are new, so nothing was lost. They still run on three seeds, but a keeper's replacement is never tried while members pause. |
| Not named above: the tests of `rollkeeper` moved, and those of `gateways` follow its new brief | Yes. |
| Not named above: `TestAnEmptyNodeReplacesOneThatHadMovedAlsoAfterAFailover` | It lost its mark, and commits the new record of an arrival. `TestANewLeaderKnowsThatAMovedNodeHasServed` and its mutant show that the leader does so too. |

## Chance failures on a crowded machine

[flaky-tests.md](flaky-tests.md#a-crowded-machine-again) has the causes.

| test | what changed | as strict? |
|---|---|---|
| `TestARollingUpgradeARollbackAndFinalizingUnderLoad`, and the helpers of the other upgrades | It hands the lead over again until the status shows it. A command is repeated after an election, and after no other error. | Yes. A command that should be refused and succeeds still fails it at once. |
| `TestANodeWhoseRowsCompressWellCanBeDrained`, `TestRangesWhoseRowsCompressWellAreRepaired` | Their 3 and 4 minutes leave out each stall of the test's process beyond 50 ms. | On a machine that does not stall, the limits are the same. |
| `TestAFollowerPassesOnAScanOfAllRoutes` | It asks again if the follower knows no leader. | Yes, and its bug now has a mutant. |
| `TestAnOperatorsCommandDoesNotGoToARevokedMember` and its mutant | Four more rounds tell the command of only the thief and one honest member. | Stricter. |
| `TestInheritedCopiesReachThePlannerWithinBounds` | It encodes its long list itself, since the library now sends none. | Yes. The assertions are the same. |
| `TestSimulator` | It no longer demands that one of 300 seeds reaches "a list brings a term that was missed", which none did at 2d78be0e. That state is now among the rarest, which 3,000 seeds must reach. | `TestSimulatorWithRestingRanges` still demands it in every run, and 2 of its 120 seeds reach it. No second reader has checked this. |

## A commit that is pushed

`TestNoPrimaryKeyCommitsAcrossARebuildElsewhere` failed in about one run of 150 on crowded cores. Its commits had a fixed timestamp, and were answered with `commit_ts_expired`
if the lock had been pushed meanwhile. They now try again with the timestamp that the answer names, as clients do. That is stricter where a commit must fail, since such an answer used to count as the refusal.

## A reading of the changes for crowded cores

A model that wrote none of them read these diffs, and ran nothing for it.

| test | as strict? |
|---|---|
| The state "a list brings a term that was missed" | The usual simulator no longer has to reach it, but the one with resting ranges does. |
| The rolling upgrade | Yes. It repeats a command only for an election, and awaits the same refusals. |
| The two tests of rows that compress well | Yes on idle cores. On starved ones their limits stretch. |
| The judge of evicted nodes | It trusts a damaged disk later while a process is paused, and judges intact disks as before. |

## What checked less, restored

The model that made these changes wrote the last column. No older test lost an assertion, a limit or a seed.

| what checked less | what is back | evidence |
|---|---|---|
| Torture's fault `recover` | `TestMembersThatMissedARecoveryReturnOnTheirDisks` runs it with three keepers. Its operator gives up no disk, and two members of three must return on theirs. The run without a roll stays, and empties them as the refusal demands. | It passed 12 runs of 12 on crowded cores. A member that never leaves its old generation was caught in 6 of 6, and passed without keepers. `TestTortureCatchesAMemberThatStaysInItsOldGeneration` keeps that mutant. |
| Torture's audit of `status`, on crowded cores | It [no longer goes blind](flaky-tests.md#an-audit-of-status-that-went-blind). | It finds more, and nothing changes where routes come within 1 s and no lie is under way. |
| The three tests of witnesses at level 1 | Each has a twin at the newest level, whose name ends in `ByTheRoll`. The restore must be refused, and goes on once the nodes run that the old scene started after it. For the suspended pair that is the witness, so no range waits for it. The other assertions are shared. | Each passed on 25 fresh seeds, and on real processes. No fix was undone for them. |
| The tests of package `cores` | `TestLoopsComeBackWhenANeighbourLeavesDuringThePeak` | |
| The tests of the heap | `TestASmallHeapGetsItsWholeBudgetOfGarbage` demands nine tenths again, now of both budgets. | |
| `TestTheMembersShareAPeakFromItsFirstSecond` | It bounds the moves in each of three seconds again. | |
| `TestALinkBacksOffIfItsSessionsDoNotLast` | `TestALinkOpensEverMoreSeldomIfItsSessionsDoNotLast` times a link's Opens, in simulated time. | It catches the same mutant. |
| `TestAFileThatIsDamagedGivesNoOlderRoute` | The damaged member's own map must become whole again. If it has handed over, it is elected anew. | |

These stay as they are:

| what checks less | why |
|---|---|
| No member returns on its old disk after a recovery without a roll, on real processes. The storm with copies has no operator who names members falsely. | The promises exclude both. |
| No new storage node follows an old leader's raw writes. | Servers of 0.1.1 are refused. |
| `TestHeirsThatAreOnlySwitchedOffOutlastTheSurvivorsDisk` does not check the command that `status` prints. | No range waits in its scene now. Six other tests of `safety` check that command. |
| No mutant takes the spread of handshakes out of the client. | **Not restored.** It costs time, and no right answer. |

## A second reading, from the split of `Node` to the gathering of gateways

A model that wrote none of them read the diff of every test, mutant and simulator that was changed or deleted between 1162a21f and 47c6e0f9. Earlier readings cover the changes before that. Its verdicts are model-labelled, and it ran nothing for them.
Of the tests, fuzzers and examples of 34cd99f6, 45 are gone at 47c6e0f9, and this file names each.

| change | as strict? |
|---|---|
| The judge of evicted nodes | Yes for any disk that was never damaged, and at the end of a run, when nothing is paused. A damaged disk that is wrongly set aside during a peer's pause is now excused. That costs a copy and no answer, and the judge cannot see into a socket. |
| The state "a list brings a term that was missed" | Yes. `TestSimulatorWithRestingRanges` demands it in every run. Few of its seeds reach it, so a change to the storage node may fail that test for no fault. The remedy is then a storm that reaches it more often. |
| Half of the runs that switch levels stay at level 2 | Yes. Resting runs always go on, since they need the newest level. |
| `TestNoPrimaryKeyCommitsAcrossARebuildElsewhere` | Stricter. |
| The rolling upgrade | Yes. Each refusal must still come with its own words, and a command that succeeds fails the test at once. |
| The two tests of rows that compress well | Yes while the test's process gets a core. Their bug is a copy that never ends, which a stretched limit still shows. |
| `TestAnOperatorsCommandDoesNotGoToARevokedMember` | Stricter. Its four new rounds ignore the exit code, but not an action at the thief, and the ten old rounds are unchanged. |
| `TestAFollowerPassesOnAScanOfAllRoutes`, `TestInheritedCopiesReachThePlannerWithinBounds` | Yes. The assertions are the same. |
| Not named above: two scenes of fixed bugs lost their marks, and are played once | Yes. A marked test must fail, so these now demand more. Both came after 34cd99f6. |
| Not named above: the mutants and tests that follow the split of `leadership.Node` | Yes. Each edits the same condition in its new place. `FuzzAStrangersMessage` moved to a file of its own. |
| Not named above: `TestStarvedThreadsGetMoreCores`, and the mutant of `TestANeighboursCollectionsDoNotKeepALoopLent` | Yes. The count of calm reviews went, so the first spells out its numbers, and the second demands more idle time. |
| Not named above: `TestAnApplicantWaitsAtTheGateAndIsToldSo` uses up the extra time first, and the pacer's tests have a larger capacity | Yes. Each follows a change of the product, with the same assertions. |
| Not named above: `TestANodeIsLostAndReturnsWithoutWakingARange` has 800 ranges for 768, and a check of quotes no longer stops at a test's first mutant | Stricter. |

## Tests under the race detector

No assertion, size or limit changed. The first two have had a second reader, [below](#a-second-reading-of-the-restored-checks-and-of-four-last-fixes), and the third has not.

| test | what was wrong | change |
|---|---|---|
| `TestAFleetConnectsToAMemberAtAFixedRate` | The detector itself crashed, in 10 runs of 10 on seven threads and in none on one. In Go 1.26 all timers of a `synctest` bubble share one of its contexts. | It runs on one thread. |
| `TestLocksThatNameEachOtherHoldUpNoSearch` | The package's fake range was read without its mutex, beside a write. | The fake's reads take the mutex. |
| `TestALimitOnDelegationsLeavesTheLogWhenItIsLiftedAndWaitsForItsLevel` | Outside simulated time, its second group called `t.Parallel` again, which panics. | Each level has a subtest. |

## The independent check, for 0.3.0

These four scenarios of `make check` failed in [its run](runs/promise-check-0.3.0.md) because they went against the documents. No second reader has checked the changes.

| scenario | why it failed | now | as strict? |
|---|---|---|---|
| `bad-backups` | A command no longer believes a group of one. | The foreign cluster's backup is taken with `--lone-member`. | Yes. That only makes a file. |
| `power-cut-zone` | Under TLS and without enough keepers, `recover` now asks for the member's own certificate. | It gives that, and only that member's address. | Yes. The same service and writes are demanded afterwards. |
| `stolen-store` | A new node whose first heartbeat is a year ahead is turned away, so the thief got no nodes. | The thief's nodes begin with an honest heartbeat, and then lie as before. | Yes. The lies must still be accepted for its own nodes, as a control. |
| `forked-log` | The keepers knew of the lost change, and rightly stopped the group. It fails so at 34cd99f6 too. | The members are cut from the keepers, so the change is in force and not saved. The logs then fork. | Yes for the fork, which it no longer reached. The new scenario `known-change` plays the old steps, and demands that stop. |

## A second reading of the last changes before 0.3.0

A model that wrote none of them read the changes to existing tests between 47c6e0f9 and 2c3f663f, apart from [its own](#what-checked-less-restored), which have had no second reader. Its verdicts are model-labelled. It did not run `check`.

| change | as strict? |
|---|---|
| The new words: mandate, ballot, delegation, milestone, permit and iteration | Yes. Compared word by word, only names and comments differ in the tests and models. Fifteen tests were renamed with them. |
| Durations that are now declared once | Yes. The tests wait as long as they did. |
| `TestOpenBugsAndOnlyThoseAreMarkedAndInTheREADME`, `TestThePageOnWritingANodeHasTheRightVectors` | They became `TestOpenBugsAndOnlyThoseAreMarkedAndListed` and `TestTheVectorsForOtherNodesAreRight`, and read the pages to which their text moved. |
| Two tests under the race detector | Yes. One runs in simulated time, where one thread changes no rate. The other only takes a mutex. |
| The mutants of `TestALinkConnectsForA`, "the key is public" and the saved feed | Yes. They remove the same safeguards, with the same tests and messages. |
| `bad-backups` and `stolen-store` in `check` | Yes. The thief gets further than it did, and then tells every old lie. |
| `forked-log` in `check` | Yes. `known-change` takes its old steps up to the start of the old disk, and demands that nothing is saved until the change is back. |
| Scenarios of `check` without storage nodes skip the controls of the judges of data | Nothing was lost. Only the new scenarios of keepers are such, and every judge still runs on them. |

## A second reading of the restored checks, and of four last fixes

A model that wrote none of them read [the restored checks](#what-checked-less-restored), the two tests under the race detector, and every change to a test or to `check` from 2c3f663f to 55e25d6f.
Its verdicts are model-labelled. It ran none of these tests.

| change | as strict? |
|---|---|
| Torture's `recover`, against 34cd99f6 | **As strict in what it demands, and narrower in what CI plays.** The checks of a member's return are unchanged. The new test demands two old disks, which the old run left to its seed, and a mutant shows that it can fail. But it plays `recover` alone, after a settled roll. The run that mixes it with `restore`, replacements and clones has no roll, and so empties those members. The promises exclude their return there, but no run in CI plays that mix with keepers. |
| Torture's operator | Stricter. Beside keepers it gives up no member's disk, so a needless demand for one fails the run. Without keepers it is unchanged. The coin for the image is now always drawn, which only keeps a seed's later draws the same. |
| Torture's audit of `status` | Stricter, with one exception. A lie still needs 10 s and three observations, and is now followed past the hold's end. But while a member says that keys are served and no routes come, an observation takes 16 s. A lie about something else must then last for about 32 s. |
| The three tests of witnesses | Yes. The originals keep every assertion. One puts the old disk back before the restore, while that node is off. The twins add the refusal. The suspended pair's twin checks the rebuilt value, and not the words of `status`, which its original still does. |
| `TestTheMembersShareAPeakFromItsFirstSecond` | Yes. It has the old bound on moves, in each of three seconds. |
| `TestAFileThatIsDamagedGivesNoOlderRoute` | Yes. It only gains the count of the member's own routes. |
| The new tests of the heap, of `cores` and of a link's Opens | They only add. |
| Two tests under the race detector | Yes. No assertion, size or limit changed. |
| `power-cut-zone` in `check` | Yes. Only the command's address and certificate changed. An operator's certificate is no longer enough there, which is the product's rule. |
| The mutants of the dead substitute and of the walks' rest | They only add. |

It also read four fixes for wrong answers, hangs and races, and found none.

| fix | finding |
|---|---|
| [`LookupUnderWay`](bugs/late-lookups-draw-handshakes.md) | An answer only ever goes to its own serial, so none is older than its call. Retries go on, and a frame ends after 4 s. A first errand that is dropped for an abandoned one with the same keys waits for its retry, as if it were lost. **At 55e25d6f the specification in `client/fastlane/doc.go` lacks this outcome,** and `docs/fast-lane.md` leaves lookups to that. |
| The dead substitute | It changes only where a batch goes. One lost datagram now rules an honest substitute out for up to 2 s, at any length of pause. |
| Earned pings | The count is under the connection's lock, and a client can save up only two. |
| [The walks for unheard peers](bugs/walks-starve-registration.md) | A change that comes during a walk is queued again. The queue has room for every node, so adding never blocks. |

It then tried lookups on real processes under TLS, with packets dropped at random by nftables, since the kernel had no netem. Builds and other tests crowded the five cores for most of the time, so the waits mean little.
`bench all --scale 0.05` checks each route, but its routes never change. So torture ran with extra callers, not kept, which looked up ranges that split and merge. Two in three gave up within 300 ms. No answer could be older than one seen before its call.
No mutant showed that these callers can fail.

| run | loss | result |
|---|---|---|
| `torture`, 83 s, 17 faults, of which four took the majority or cut the leader off with a minority | 10% of UDP | No violation in 10,995 such lookups, with 282 `LookupUnderWay`. None took over 5 s. |
| `bench all`: `majority-off`, `leader-frozen`, `member-restart`, `majority-off` | 2% of all | No wrong answer, and no error. **The last event was unfinished:** all were served after 1.6 s, but the usual p99 did not return once a build shared the cores. |
| The same again | 2% of all | No wrong answer, and no error. Every event finished. |
| `bench all`: `majority-off` | 10% of UDP | No wrong answer, and no error. **Unfinished,** with 14,684 requests overdue after 20 s. |
| The four events | 10% of all | No wrong answer, and 11,293 errors. **It ended in the first event,** when a call for the status timed out. |

The generator was short of processor time in the last two even before the event. We did not separate that from the loss.

## Two last changes, read by a model that wrote neither

| change | as strict? |
|---|---|
| `power-cut-zone` in `check` | Yes. Its `recover` now shows the asked member's own certificate, as the refusal demands. It is given at the same moment, and nothing that is judged has changed. |
| `TestALimitOnDelegationsLeavesTheLogWhenItIsLiftedAndWaitsForItsLevel` | Yes. Each level is a subtest, with the same steps and assertions. |

## A backup before the first heartbeats

`TestRecoveryNeedsNoGuessedHighestIDAndDoesNotLeaveTimeToTheWallClock` and `TestARestoreFromTheRollNeedsNoRightClock` now make their backup once every node has been vetted. No assertion or limit has changed.
**They check less:** they no longer meet, by chance, a backup from the moment before, with which the first showed [an open bug](runs/release-0.3.0.md#the-last-run-of-ci).
A model that did not write the change read it, and agrees. It adds that a backup with only some newcomers is no longer met either, with or without a roll.

## Tests that were renamed with the words

[The new words](one-meaning.md) changed only their names and comments.

| was | is |
|---|---|
| `TestAHandshakeNeedsATurnOnlyToCompute` | `TestAHandshakeNeedsAPermitOnlyToCompute` |
| `TestALeaderWhoseDiskHangsLosesItsLeaseEvenWithNoSuccessor` | `TestALeaderWhoseDiskHangsLosesItsMandateEvenWithNoSuccessor` |
| `TestAPinLastsWhileItsLeaseIsRenewed` | `TestAPinLastsWhileItsDelegationIsRenewed` |
| `TestAPinnedRouteChangesWithoutItsHolderOnlyAfterTheLease` | `TestAPinnedRouteChangesWithoutItsHolderOnlyAfterTheDelegation` |
| `TestARequestStopsWaitingForItsTurnWhenItsCallEnds` | `TestARequestStopsWaitingForItsPermitWhenItsCallEnds` |
| `TestCostlyEntriesAreSpreadOverTurns` | `TestCostlyEntriesAreSpreadOverIterations` |
| `TestCrashInALargeTurnDoesNotLeaveAReplicaTwoChangesBehind` | `TestCrashInALargeIterationDoesNotLeaveAReplicaTwoChangesBehind` |
| `TestHandshakesThatTakeNoTurnsAreCaught` | `TestHandshakesThatTakeNoPermitsAreCaught` |
| `TestLaneThatIsBehindGetsHalfOfALongTurn` | `TestLaneThatIsBehindGetsHalfOfALongIteration` |
| `TestLargeCompressedRequestsTakeTurns` | `TestLargeCompressedRequestsNeedPermits` |
| `TestSlowSenderGetsOneSliceOfEachTurn` | `TestSlowSenderGetsOneSliceOfEachIteration` |
| `TestTurnsGoToMembersAndBegunHandshakesFirst` | `TestPermitsGoToMembersAndBegunHandshakesFirst` |
| `TestWakingYieldsWhileTurnsAreLong` | `TestWakingYieldsWhileIterationsAreLong` |

## The choice of a cluster, and dropped holds

| was | is | why |
|---|---|---|
| A case of `TestTheSeedsChooseTheCluster`: failed seeds cost no time | They cost a second, and count only if the cluster names them | It demanded [the bug](bugs/rejected-udp-picks-other-cluster.md). It still demands the choice at an exact time. |
| In `TestARouterThatHasNeverReachedAMemberHearsOfANewRelay` and `TestWithoutALeaderAMemberOfTheGroupIsPreferred`, one mock of two answered, and named no other address | The mock names the other, as a real server does | They relied on [the bug](bugs/lone-address-picks-other-cluster.md). What they demand is unchanged. |
| `onlyOneAnswers`, in the tests of the second word, gave two addresses that were never the cluster's | They are those of two relays that have died | It relied on the same bug. Still only one of three addresses answers. |
| `TestARouterGetsPastARelayThatLies` gave the liar and one member | It gives a second member too | The liar is in no roster, so the cluster had only half of the addresses. The liar is still asked first. |
| `TestADroppedHoldEnds` | `TestAHoldOutlastsItsLastReference`, and `TestTheHoldOfADroppedTransactionEnds` | It demanded [the bug](bugs/dropped-hold-ends.md). The second demands the same as it did, of a transaction. |

## Vetting after a restore, and second foundings

No second reader has seen these yet.

| was | is | why |
|---|---|---|
| `TestRecoveryNeedsNoGuessedHighestIDAndDoesNotLeaveTimeToTheWallClock` and `TestARestoreFromTheRollNeedsNoRightClock` [waited for vetting](#a-backup-before-the-first-heartbeats) | They are as they were before that | [The bug](bugs/newcomers-backup-turns-nodes-away.md) that they avoided is fixed. |
| `TestInitTakesNoReferenceNodeThatAnotherFoundingHasServed` founded again beside a running node | It demands that this is refused, pauses the node, and founds again. Its other checks are the same | It demanded [the bug](bugs/second-init-sends-time-back.md). |
| The mutant "data that the clock has passed" was caught by `TestALaterNodeWaitsUntilNoOlderTransactionCanRead` | `TestANodeWhoseDataMayBeAheadIsTurnedAway` catches it | The first has a floor, under which [a second guard](bugs/unsplit-range-moves-in-unvetted.md) now masks it. Two other mutants quote new lines. |

## The clock's lead

No second reader has checked these yet.

| change | why |
|---|---|
| `TestTheLoggedLeadOnlyFalls` in `placement` is deleted. | It asserted [the bug](bugs/moved-in-lead-forgotten.md): that the leader's clock alone lowers the lead, and nothing raises it. In `groupsim`, `TestOneWrongClockDoesNotChangeTheLoggedLead` shows that one slow clock does not raise it, and `TestSlowClocksThrowTimeAheadOnlyIfNoLeaderSeesThemSetRight` that it falls. |
| `TestANewClusterBeginsAboveAnotherOracle` gives `--timestamps-above` in two commands that had none. | [Both flags need it now](bugs/misread-floor-is-taken.md). The commands must end as before, and the test also demands that refusal. |
| Five mutants of the lead and of the kept time quote new lines. | They remove the same safeguards, and the same tests catch them. |

## Backups without a roll

| was | is | why |
|---|---|---|
| The shared `backup` of package `recovery` had no ledger. | It has an empty one. | Seven tests demanded that a restore trusts the keepers' roll beside a backup without one, which is [the bug](bugs/refused-keepers-vouch-for-old-roll.md). No assertion has changed. `TestARollThatAGroupMayHaveBypassedNeedsTheOperatorsWord` has the old backup. |
| Torture's `needless-commands` took a backup at once. | With keepers, it first waits for the roll, as `restore` did. | A later restore may draw that backup, and torture's operator gives up no disk beside keepers. |
## A safe point that no roll has

`TestNodesCollectOnlyAtASafePointThatTheRollHas` raised the safe point while the keepers were away, and demanded that this succeeds, which
was [the bug](bugs/restore-lowers-safe-point.md). It now demands that the raise is made and not confirmed. Its other assertions are the same.

## A storage node may leave a large request waiting

The caller in `TestOneGatewayConnectionFillsAMembersMemory` and `TestAMalformedHeaderDoesNotSwitchOffTheLimitsOnMemory` waited until the server let
each request in, or closed the connection. A storage node now [holds such a request back](one-budget.md) instead, so the caller waited for its deadline. At
a storage node it now sends all that the first window allows after 50 ms, and goes on. It still sends the rest if the request is let in later. The
numbers of requests and the limits are the same, and so is what members and relays get.
## Four marked scenes of `nodekit`

`TestKitLockSearchHangs`, `TestKitCallsStuckCopyAdvancing`, `TestKitGrowingRangeNeverRepaired` and `TestKitLeaderNeverHandsOver` showed open
bugs, and took up to two minutes each. They went with the fixes, after their scripts had passed unchanged. `nodekit/deadlines_test.go` tests
the same in simulated time, with mutants. Nobody else has reviewed this yet.

## A second reading of the changes since 0.3.0

A model that did not write the changes read every change to an existing test, fixture, mutant, model and lab helper since 917675b2. Its verdicts are
model-labelled. It ran only what the tables say that it ran. Its own changes have had no second reader.

### What checks less

| change | verdict |
|---|---|
| `TestTheLoggedLeadOnlyFalls` is deleted | **It checked less, and is restored.** It also showed that the lead falls in steps. With a lead that only falls to nothing, the scenes of the lead and of the origin passed. `TestTheLoggedLeadFallsAsFarAsTheClocksCatchUp` fails then. |
| Failed seeds in `TestTheSeedsChooseTheCluster` | **A limit has changed,** from no time to a second. That is the fix's cost. The time is still exact. |
| `onlyOneAnswers`, the liar's test of a Router, and the two mocks that now name an address | **The same demands, in a narrower scene.** The old scenes, in which half of the addresses or more were never the cluster's, are now refused on purpose. `onlyOneAnswers` also takes as long as two relays need to start, so its gateways no longer dial at once after a kill or a new certificate. The mock of the admin client also gained a timeout of 300 ms for headers. The liar was seen to be asked for the route in both cases. |
| The unfinished requests at a storage node | **The same limits, under a lighter load.** A request that is held back sends 1 MB of its 16, and one that is let in after its connection's last request has begun is never filled. The node grew by 130 MB, of 700 allowed. Without the node's limits and budget both tests still fail, at 412 MB and 2,389 MB. But pacing now holds these requests before a connection's limit is reached, so that limit is left to the tests of `port`. |
| Torture's `needless-commands` waits for the roll | **Narrower, outside CI.** With keepers, torture no longer restores a backup from before the roll. CI plays this fault only without keepers, where nothing has changed. |
| `TestTheChangelogBeginsWithThisRelease` | **Looser, on purpose.** It no longer notices a release whose changelog still has a section named Unreleased. |
| The four scenes of `nodekit` are deleted | **Narrower.** They were added after 0.3.0. Their successors have mutants, but no test now cuts a real link under the example engine in those four ways. |

### What is as strict

| change | as strict? |
|---|---|
| `TestADroppedHoldEnds` | Yes. A transaction gets the same demand and the same minute. Of a bare hold the opposite is demanded, which is the fix. |
| The two restores that waited for vetting | Stricter. They are no longer steered round their bug. |
| `foundAgain`, `TestANewClusterBeginsAboveAnotherOracle`, `TestNodesCollectOnlyAtASafePointThatTheRollHas` | Yes. Each keeps its assertions, and demands a new refusal. The second founding now succeeds only beside a paused node. |
| The shared `backup` of `recovery` | Yes. With the old backup ten tests now fail, and all others pass with either. |
| The mutant "data that the clock has passed" | Yes. It removes the same condition. It is now caught only without a floor, and the second guard has a mutant of its own. |
| The mutants of the lead, the kept time, vetting and a keeper's marker | Yes. They remove the same safeguards. "Recovering without the lead" takes two edits, since the lead is now added in two places. |
| Not listed above: the mutants of `TestADiskRemembersARebuildThatALaterRollLacks` and of the kit's "outgrown" | Yes. The same safeguards, tests and messages. |
| Not listed above: torture's `unguarded` also removes the process's budget | Yes. The budget would hide the missing limits. The same violation is demanded. |
| Not listed above: torture strikes keepers, and the simulator's keepers can be full | Yes. The only earlier run with keepers names no fault that the new nemesis has. The old storm of the roll draws from the same faults. |
| Not listed above: `savedJudge`, `TestOpenBugsAndOnlyThoseAreMarkedAndListed`, `TestEveryBitOfAnOpeningIsChecked`, the tables of floors and times, `sizes`, `keepers.pml` and `roll.pml` | Stricter. They only add demands or cases. |
| Not listed above: `fillTable`, and the tests of the oracle's clock, the contact desk and `rollkeeper`; `simos`, the drivers' build and the scenes' `lib.sh` | Yes. They follow new names and signatures, or serve new tests. No figure has changed. |
| Six marked scenes have moved into CI | They only run more often. |

### Tests that had not been seen to fail

Each fix was undone by hand.

| test | without its fix |
|---|---|
| `TestUnreadScrapesKeepNobodyFromScraping`, `TestAFloodGetsNoMoreGarbageThanItTakesToScan`, `TestAFloorIsReadAsPeopleTypeIt`, `TestAnAdminIsRefusedHoweverItWasRevoked`, `TestAbandonedCallsDoNotPileUpInAnOutage`, `TestAHolderWithALongNameCanBeRevoked`, the ailment in `TestStatusWarnsOfAKeepersCertificate`, and Python/orphan of `TestClientsOutlastMishaps` | Each fails, for its own reason. |
| `TestASplitLeavesEachKeyInTheRangeOfItsPosition` | It fails. But it calls only `SplitKey`, and not the three places that compare a key with a bound. |
| `TestCallersShareOverviewsThatBeganAfterTheyAsked` | It fails. It did not show that the server's handler shares, and now goes through that. |
| `TestPDsPortAdmitsTheSocketsUsers` | It fails. It does not show that `meridian agent` uses the guard. The new `TestTheAgentsCommandGuardsPDsPort` fails if it does not. |
| Rust/locks of `TestClientsOutlastMishaps` | **It passed.** With two threads, 9 forks of 2,000 met a taken lock, and it made 200. With eight, 12 of 400 did. It now makes 300 beside eight, demands that each child ends well, and fails. |
## Upgrades, beside an election and from 0.3.0

On a machine with a load of 500, `TestARollingUpgradeARollbackAndFinalizingUnderLoad` got the refusal that an old leader gives, where it
expected the new leader's. It now hands over again in that case, as it already did before its check of `status`. It still demands the same
words, and fails at once if finalizing succeeds.

`TestGatewaysOfTheLastReleaseWorkThroughAnUpgradeAndARollback` now begins at 0.3.0. Its former self is `TestGatewaysOfLevel2WorkThroughAnUpgradeAndARollback`.

## The lead has two records

`TestALaterBackupIsRestoredAboveAnEarlierOnesLead` deletes the lead from its later backup. That is now
[in two records](bugs/rollback-throws-time-ahead.md), so it deletes both. The mutant "one clock lowers the lead" makes the same change one call further
down, so that it reaches both.

`TestARestoreByAnAbandonedRollAllowsForTheFirstLead` stopped catching its mutant once no roll vouched for a backup that has none. It keeps that case, and
also restores a backup that has a roll. A second reader, a model, found all three as strict.
