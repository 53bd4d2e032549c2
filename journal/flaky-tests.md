# Tests that failed now and then

**Summary.** A commit passed the whole suite and then failed one test in CI, and repeating tests
rarely showed such a failure again. Pausing members at random and starving the tests of processors
brought many out within minutes. Three were defects in the system, a fourth showed later, and most
of the rest were tests that assumed that the leader stays put.

## How they were found

| method | what it found |
|---|---|
| Running the failed test 300 times on busy cores | Nothing. Its race needs two cores at once. |
| Reading the failed run's log | One connection had been closed twice, which showed the race. |
| Pausing each member for 30 to 280 ms, about once a second | Elections in mid-call, in five tests in the first run |
| Two cores that were shared with a load average of 250 | The garbage collector's pacing, and many timeouts that mean nothing |
| Reading the tests | Timers of the system that a test raced against, and a package that skipped itself |

The pauses came from a temporary goroutine in `cluster.Node.Start` that sent SIGSTOP and SIGCONT.

## The defects

**The limit on unread answers leaked.** A port counts the answers that a caller has not read, and
closes one of its connections when they exceed a limit. Answers that were counted at the same moment
all chose the same connection to close, so only one connection's memory was freed. Each later answer
freed only enough for itself, so the caller stayed over its limit for good. `port` now chooses a
connection and gives its memory back in one step, and repeats that until the caller is within its
limit.

**An operator's command failed at an election although nothing had been done.** A follower passed it
to a member that had just stopped leading, which answered that no member leads. That answer now has
the code `not-begun`, and the client sends any action again after it. Its repeats had no pause, so
they could all be over before a follower noticed that its leader was dead. They now last for 5 s.

**A heap that grew suddenly was not collected.** `machine.PaceCollector` allowed a small heap 160 MB
of garbage by setting a GOGC of up to 4,000%, and a cleanup corrected that after each collection. We
infer that the cleanup ran late behind 16,000 goroutines, but took no trace. The 160 MB are now a
ballast that nothing touches, so GOGC stays at or below about 100%. The table shows how much unread
answers made a storage node grow on two starved cores. The test allows 2,500 MB.

| | runs | median, MB | most, MB |
|---|---|---|---|
| a high GOGC | 7 | 1,443 | over 2,543 |
| a ballast | 8 | 1,010 | 1,874 |

A cap on GOGC would collect a small heap far more often, and a stale memory limit would make the
collector run without a pause. Both would slow timestamps, so neither was tried. The ballast counts
in the `go_memstats_heap` metrics, and not in the resident memory.

**A storage node could call a stopped leader for good.** `TestRangesAreRebuiltFromTheirSurvivors`
failed once in a whole run, and its log showed two nodes that dialled the stopped member for 100 s.
Each search for the leader used to set the connection for all of the node's calls, even a search
that was cancelled as the leader it had found stopped. The node's heartbeat session went on with the
successor, so nothing noticed. Now only that session chooses the connection.

## The tests

A leader that is 20 ms late is replaced, and a call that cannot be repeated safely then fails, as
[forwarding.md](forwarding.md) says. Stopping elections for the tests would have hidden the second
defect, and waiting until any error went away would hide others. So `labtest.ThroughElections`
repeats a call after that one error only. [replaced-tests.md](replaced-tests.md) lists each change.

Torture has a control, which shows that its check for a greedy gateway can fail. That control had a
sleep planted in the client, because without the limiter an honest gateway starved only now and
then. We had blamed pacing. The gateway was in fact spared when it landed on another loop than the
attack. The mutant now has one loop, and no sleep.

| with one loop | rounds | honest gateway's median wait, ms |
|---|---|---|
| without the limiter | 10 | 643 to 797 |
| with it | 7 | 0.3 to 5.5 |

Two test doubles were at fault too. In `placement`, the node that played an honest one backed every
claim, so a lie got in if that node was asked about it in time. The stand-in coordinator,
`internal/lab/standin`, had no etcd service, and without one client-go refuses all reads after
100 s.

## On two cores

Groups of the heaviest real-process tests ran once each, on two cores of their own, beside two or
six busy threads. Of 26 groups, 24 passed, and one was still running when its 90 s were over. In the
last, two torture runs spent their whole minute before the first fault, while the coordinator kept
finding the storage nodes silent. We do not know why, and three more runs did not repeat it. The
short torture had also passed twice without making a fault. Torture now always plays one round, and
`make test` runs it alone.

`make test` then ran once on two cores, on 6298aab, while the machine's other cores and its disk
were busy. It took 40 minutes, and **two torture tests failed**; all other packages passed. In both,
a range was not served at the end of a minute's wait, and one log shows storage nodes that kept
falling silent. No answer was wrong. One of the two tests passed alone on those cores when the disk
was quiet. That points at the shared disk, but does not prove it, so the failure is open.

## On a starved machine

**`TestHungNodeAndItsCloneAreNotBothMajorities`** failed twice, because the original's side answered
nothing. The clone had been slow to start, so the original was frozen for over 3 s. After such a
silence two nodes make a stamp check, and the clone's grant fails it. That must be so, since the
original could be [a snapshot from before a restart](bugs/node-memory-rolled-back.md). The test was
older than that rule. With the freeze made 0 to 10 s longer, 23 runs of 45 had answers and no failed
check, and the other 22 had a failed check and no answer. The node refused in silence, and now warns.

A run with the race detector failed eleven more tests. None had a wrong answer. Eight had failed only
for a race in PD's client. The other three met a stall of the machine's disk:

- `TestMemberReplaceCanBeRunAgainFromAnyStep` was rightly refused a removal in its set-up, as the
  leader had not just heard the other voter. It now asks again after that one refusal.
- `TestOneStoreCertificateCannotKeepOtherNodesFromJoining` gave about 2,000 synced writes one deadline,
  and was still making them when it passed. Each now has its own.
- `TestACallerLosesItsConnectionsWhenItsCertificateExpires` did not connect within the 15 s that its
  certificate lasts. It is unchanged, so a stall of that length can still fail it.

A run on two cores failed two more, in which a set-up had not waited:

- `TestWholeRangeServesWithoutTheCoordinator` cut a follower off before it had a lease. Delaying that
  node's first heartbeat gives the same failure. The test now waits for the leases.
- `TestOneStoreCertificateCannotReadOrChangeARangeThatItHasNoReplicaOf` was refused a copy of a range
  that it took to be the thief's. It had probably read the routes during a move that began before
  the pause. That was not reproduced. It now waits until no move is under way.

**`TestRangeThatIsWrittenDuringItsCopyIsCopiedOnce`** failed under the race detector, as it had at release 0.1.0. It plays the
planner, but did not renew its copy's grant, which lasts 30 s. If its writes took longer, the node rightly ended the copy. With a
pause of 1 s after each write it failed twice with the very same count of bytes, and with renewals it passed twice.

**`TestDeleteRangeGivesTheDiskSpaceBack`** failed in CI, and its limit was passed again in 1 of 40 runs. The cause was in the product
([dropped-log-space](bugs/dropped-log-space.md)).

**`TestStrainedSimulatorCatchesMutants`** stopped catching `move-beside-dead` after the fix of dropped-log-space, which only drew other random numbers.
The mutant was caught by 2 of 6,000 seeds before that change and by 1 of 8,000 after it, and the test tries 2,000. It needs a spare node that the dead one
has never attested, and most storms had moved replicas everywhere before the death. Now some begin with it, and 19 of 4,000 seeds catch the mutant.

**`TestLateLocksAreRemovedAlthoughNoResolverIsToldOfARollback`** failed once, when its last late prewrite was refused. It made and removed five locks in turn.
A removal leaves a rollback record, and if the node's collector ran just then, the range's horizon rose above the prewrites that were still to come. The node was right.
With a pause of 15 s before the last one, it failed three times of three. It now makes all five locks first, and passes with such pauses.

**`TestAConversionAndADropGoOnAfterEveryCrash`** failed once in CI, whose log lacked the message. Each run of the command died one call later than the last, and polls of a
dead run's lock counted as calls. So a few locks in a row could raise the count until one run did the whole conversion, and reported no earlier keys. That is inferred: 130 plain runs passed,
but with locks of 13 s it failed just so. Waits for locks no longer count, so every run of the test has the same deaths. The suite now repeats a failed test's own messages after the nodes' logs.

## A node that was stopped while it got its notaries

`TestTheDisksAndBackupsOfEachReleaseOpenWhole/92fad4cc/stopped` waited in vain for a node to log its notaries. By reading, the node had been stopped before it heard of them, and had learnt of them
at its next start, which logged nothing. A node now logs the notaries that it starts with.

## Payments beside a lost zone

`TestPaymentsGoOnThroughTheLossOfAZone/2+2+1` failed once in CI: with a zone cut off, one teller of 16 made no payment for a minute. No answer was wrong.
The test is marked as needing idle cores, but was given 9 of 32, by its average on a crowded machine. A run of 2+2+1 takes about 12 by itself, and two other torture tests ran beside it.

| runs of that fault at once, on 32 cores | every teller had paid after |
|---|---|
| Two, one each of c4ece6f1 and of the later commit | 3.2 and 4.0 s |
| Eight, of both commits, and with the fixes of `txn` in between taken out | Never within the minute, in any |

So it is no regression, but **payments on a few hot accounts do starve on saturated cores,** and that is not fixed. The test now runs alone. Its limits, load and seed are the same, and it meets less contention.

## Elections that no test had planned

`TestTimestampsOutlastTheStorageNodesUntilAMemberFailsToo` failed in CI, on code that had passed the whole suite. Its client was connected to the first leader. An election came, the test killed a follower,
and that was the first leader. Every test of storage nodes in `safety` shared that connection, which now follows the leader after a failed call.

Three of the four full runs before it had each failed one test, never the same, so we looked for the next ones. Every process of every cluster was paused for 40 to 240 ms at random,
on 18 cores that were given two to four times their load. The first such run repeated the failure of CI.

| what failed | cause | change |
|---|---|---|
| `TestALeaderThatReachesNoKeeperRenewsTheRollThroughTheOtherMembers` | Another member led at the end. | It counts only the renewals within one term of the cut member. |
| `TestAnEmptyDiskAtATakenAddressReplacesTheNodeThatTookIt` | A new leader has no stamps of the wiped node, so it waits for that node at its former address, and does not call it lost. That is safe. | One member, and [a marked test](bugs/new-leader-forgets-that-a-node-moved.md). |
| The same | [healthy-before-first-review](bugs/healthy-before-first-review.md) | The product is fixed. |
| `TestARevokedStorageNodeIsNotCalled` | An election came while `cert revoke` waited for a keeper. | One member. |
| `TestPowerCutWithTwoNodesGone` | A new leader rightly refused `node remove`: once it had not listened for 10 s, and once, by reading, it had not heard who waits for those nodes. | It asks again. |
| `TestAnAbandonedLockHoldsBackTheGCUntilItIsResolved` | A new leader refused to split a range that had yet to report. | `labtest.Run` asks again after that one refusal, for 5 s. |
| `TestLookingAndMovingByHand` | A new leader has no history of moves. | One member. |
| `TestNoFrontendConfirmsALeaderWhoseClockHasGoneBack` | By reading, the timestamps changed hands, and a member supported a server whose clock it had yet to hear. | It plays up to three rounds, and one must have no confirmation. |
| `TestRouterOutlivesAllTheMembersThatItWasStartedWith`, in a plain run of CI | All three members were replaced within 1.2 s. By reading, the router's poll had met an election, and was held for a second. | It waits until the idle router has heard of each new member. |
| `TestGatewaysOfLevel1WorkThroughAnUpgradeAndARollback` | The old benchmark's `client-go` failed to open during a change of leader. | That benchmark is started once more. |
| `TestEveryRangeHasARouteSoonAfterARestore` in `fullsize` | Starved, it made steady progress, but not within its 90 s. | It is among the quiet tests. |
| `TestALoopWithADeadlineForEachTryGetsItsTurn` | [own-datagrams-are-heard](bugs/own-datagrams-are-heard.md) | The product is fixed. |

Tests compile their mutants on every core at once, which we take to be what makes leaders late in CI. The suite now runs those compilers under `nice`. We did not measure what that gains.

## A crowded machine, again

| what failed | cause | what we saw |
|---|---|---|
| `TestAFollowerPassesOnAScanOfAllRoutes` | On a starved core, a follower finds no path to the leader within its 2 s. | With six copies on one busy core, four failed before the change, and none after it. Simulated time was tried first, and the process died, probably because it collects no garbage. |
| `TestTheSurveyOfAnOperatorsCommandIsMissedWhenRemoved` | By reading, the survey waits for the frozen member, so the thief won only during an election. | It failed in a full run, and in one of four by itself. Now the thief won the first round in six runs of six. |
| `TestARollingUpgradeARollbackAndFinalizingUnderLoad` | By reading, it waited for the status to name one leader, which a single election made false for good. Finalizing was tried only once. | Three runs with members that paused at random all passed before the change: such pauses also give the lead back. |
| The two tests of rows that compress well | At idle priority, copies that need 98 s took over 3 and 4 minutes. | Both had used their usual processor time, and were still copying. They passed in seven full runs of seven. Marking them quiet would have added about a minute to CI. |

## An audit of status that went blind

Torture's control `stores-apart` once missed its mutant, whose `status` always says that all keys are served. The audit of `status` had two flaws on crowded cores, and with each it passed in silence.

- It waited 1 s for the routes. Without routes it had no facts about keys, so no claim could be false.
- A lie must last for 10 s between the end of its first observation and the start of its last. A hold of 16 s has no room for that once an observation takes about 3 s.

We moved every process to one core, beside six busy threads and other work, when the hold began. Observations then took 1 to 15 s.

| the audit | rounds that caught the mutant |
|---|---|
| As it was | 0 of 4 |
| It waits 4 s for routes, and finishes with a lie that it found in the hold's first 6 s | 1 of 4 |
| **It waits 16 s for routes if a member says that all keys are served, and finishes likewise** | 6 of 6 |

A long wait in every case would leave a hold without a leader two observations. A longer search would have passed the control, and left the audit as blind in real runs.
Two whole runs that share one busy core still fail, before their first fault, since the cluster does not start paying within its minute.

## A mutant that crashed its members

The control `stores-apart` failed once more, when an election met a call of `status`. Its mutant says that all keys are served even without a census, which the real code never does,
and the summary then read the missing census. Overviews are now made outside the HTTP server, which used to catch that panic, so all three members exited. The summary now looks
for the census itself. The test is unchanged. Any other panic in an overview would still end a member.

## What is left

- Five tests of `internal/lab/checks/safety` failed within the same two minutes of one run, at a load average of about 270 on 32 cores. Syncs stalled for seconds,
  and the members changed leaders every few seconds. Four met errors of that, or timed out, and `TestOneGatewayStarvesAllOthers` compared latencies of half a second.
  None is changed, so such a machine can fail them again.
- When this was written, `checkNothingWasReplaced` in `drill` skipped its test if the machine had
  made a storage node slow.
- With about a tenth of a core, torture's cluster does not start within its minute, commands time
  out, and a stopping relay exits before it has ended its streams. No limit was raised for that.
- `TestOneSeed` in `internal/store` is always skipped, because it is the entry point of the
  simulator's child processes. A child that skipped would print no result, which fails its parent.
- `TestKeepersGetNoReplicaAndHoldUpNoCollection` failed in one build on seed 3, on which members pause. No leader lasted the minute that collection waits for,
  which is a known issue. The test is unchanged, so another build can meet that again.
- `TestRandomFaults` draws a new seed in each run, so it can find a new defect in CI.
