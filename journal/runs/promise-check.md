# The check of every promise

[The check](../../check/main.go) runs each server as a process of its own, breaks them under load, and holds what clients
sent and got back against [the promises](../../check/PROMISES.md). Whoever ran it wrote none of the servers' code. Every run is
here, the failed ones too. The code of run 2 is release 0.1.1 as far as the fix of [large-rack](../bugs/large-rack.md),
that of run 3 has the later fixes too, and that of runs 4 and 5 is later still. Run 6 has the fixes as far as `learner-resends`,
run 7 as far as `adopted-copy-dropped`, runs 8 and 9 as far as `tombstone-returns`, runs 10 and 11 as far as `lapse-with-old-members`, run 12 as far as `late-first-try`,
and run 13 has all of them.

    check/run COMMIT SEED -parallel N -duration 30s

| | run 1 | run 2 | run 3 | run 4 | run 5 | run 6 | run 7 | run 8 | run 9 | run 10 | run 11 | run 12 | run 13 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| commit | 5c993f7 | 30c3006 | 523d686 | f963405 | f963405 | 6081c74 | 4e5fb1b | 5dac505 | 803697f | 326690a | 2a52ab3 | 8c3ead0 | f81739d |
| seed | 1057141788 | 987850648 | 230548735 | 770125 | 106566182 | 3097479914 | 1876805820 | 152192 | 45275 | 24833389 | 172525917 | 115618056 | 6877561 |
| scenarios at a time (N) | 6 | 6 | 14 | 16 | 6 | 15 | 5 | 17 | 5 | 16 | 7 | 17 | 17 |
| cores, all saturated | 8 | 8 | 32 | 32 | 7 | 28, shared with other tests | 8, shared with drafts of new scenarios | 32 | 8, shared with drafts of new scenarios | 20, shared with a few tests | 10 | 30, shared with a run under the race detector | 30 |
| minutes | 23 | 28 | 12 | not noted | 42 | 13 | 43 | 12 | 45 | 17, then stopped | 32 | 14 | 16 |
| scenarios | 69 | 87 | 87 | 87 | 87 | 98 | 98 | 108 | 108 | 122 of 123 | 123 | 123 | 129 |
| faults | 1,182 | 1,449 | 1,582 | 1,539 | 1,335 | 1,566 | 1,500 | 1,814 | 1,670 | 1,758 | 1,854 | 1,896 | 1,907 |
| controls caught | 2,179 | 2,573 | 2,739 | 2,740 | 2,734 | 3,323 | 3,215 | 3,745 | 3,667 | 4,443 | 4,520 | 4,520 | 4,957 |
| answers with timestamps | 2,297,956 | 3,084,443 | 4,974,977 | 5,020,518 | 2,711,855 | 3,807,858 | 3,350,643 | 4,930,165 | 2,985,301 | 3,171,835 | 3,790,127 | 5,116,767 | 4,050,545 |
| writes to registers | 261,592 | 366,086 | 574,207 | 584,959 | 339,402 | 458,313 | 362,517 | 580,657 | 358,436 | 377,612 | 445,174 | 584,273 | 469,409 |
| inserts | 309,129 | 389,221 | 458,931 | 460,888 | 468,715 | 452,153 | 458,500 | 507,575 | 477,877 | 496,853 | 527,160 | 547,116 | 555,441 |
| transfers | 13,822 | 21,233 | 44,047 | 44,417 | 19,125 | 30,979 | 23,071 | 38,097 | 19,353 | 19,397 | 25,277 | 36,396 | 26,655 |

| | run 2 | run 3 | run 4 | run 5 | run 6 | run 7 | run 8 | run 9 | run 10 | run 11 | run 12 | run 13 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| promises held, of 1 to 85 | 63 | 68 | 69 | 61 | 70 | 61 | 68 | 62 | 66 | 66 | 66 | 64 |
| broken | 20 | 15 | 14 | 22 | 15 | 20 | 17 | 23 | 19 | 19 | 19 | 21 |
| not checked | 2 | 2 | 2 | 2 | 0 | 4 | 0 | 0 | 0 | 0 | 0 | 0 |

In run 13, 116 of 129 scenarios passed, and nothing was run again. Twelve provoke known issues, and every finding of theirs has the signature of one: the eleven that failed in
run 12, and the new `plain-calls`. **`suspended-cluster` lost 22 acknowledged raw writes.** In the thirteenth, `reboots`, [service resumed after 4.1 s](#the-slow-reboot-in-run-13), where the limit is 2 s.
Of all 96 promises, 75 held, 21 were broken, and none went unchecked. Two of the 21 (32 and 49) rest only on that slow reboot.
[Some of the latest bugs have no scenario](#the-scenarios-that-were-added-after-run-12), so the run does not show that their fixes work.

In run 12, 112 of 123 scenarios passed. These failed: `suspended-cluster`, `dead-outsider`, `stock-outage`, `outage-bystanders`, `deadlines`, `thief-replies`, `only-voter-copied`, `memory-rolled-back`, `recover-unreached`, `raw-bound-scans` and `slow-reboot`.
Of all 96 promises, 77 held, 19 were broken, and none went unchecked.
Each provokes a known issue, and every finding has the signature of one. **`suspended-cluster` lost 124 acknowledged raw writes.** The run
was started by an author of some of the fixes, with the check unchanged. None of its scenarios provoked the bugs that were
found after run 11 began, such as [late-first-try](../bugs/late-first-try.md) and [stock-reused-address](../bugs/stock-reused-address.md), so a promise that held there may still have been broken by one of them.

In run 11, 112 of 123 scenarios passed, among them `stranger` and `many-ranges`. Every scenario was played to its end. The other eleven provoke
known issues, and every finding has the signature of one. Of all 96 promises, 77 held, 19 were broken, and none went unchecked.
**`suspended-cluster` lost 92 acknowledged raw writes**, by the open part of [suspended-range](../bugs/suspended-range.md).

In run 10, 110 of 122 scenarios passed, among them `suspended-ranges`, `long-outage` and `slow-survivor`. The run was stopped for lack of time, so
`many-ranges` was not judged. Ten failed by known issues, and [two never reached their faults](#the-other-failures-of-run-10). Of all 96 promises,
77 held, 19 were broken, and none went unchecked. Two of the 19 (46 and 68) rest only on a set-up that failed. One of those two scenarios, **`suspended-cluster`, was run once more, and lost 93
acknowledged raw writes** by the open part of [suspended-range](../bugs/suspended-range.md). **So 12, 43 and 70 are broken too**, although run 10 itself counted them as held.

In run 9, 94 of 108 scenarios passed. Seven provoke known issues, as in run 8, and **`suspended-ranges` lost 110 acknowledged raw writes**.
`held-repair` showed [a new bug](#repair-in-maintenance), and [six failed for their machine or their set-up](#the-other-failures-of-run-9). Of all 96 promises,
73 held and 23 were broken. Five of the 23 (14, 32, 49, 57 and 81) rest only on those six. [Eleven new scenarios](#the-scenarios-that-were-added-in-run-9)
were then run on the same servers. **They break promises 51 and 82 too**, for `client-go`, although run 9 itself counted those as held.

In run 8, 101 of 108 scenarios passed, and nothing was run again. The other seven provoke known issues, and every finding has the signature of one.
Of all 96 promises, 79 held and 17 were broken. **`suspended-ranges` lost 126 acknowledged raw writes**, by the open part of
[suspended-range](../bugs/suspended-range.md). `certificates` and `member-rules` now pass. Promise 51 is marked as held, but
[is not kept for `client-go`](#what-run-8-cannot-see).

**In none of runs 1 to 7 was an acknowledged write lost**, beyond what `range recover` had listed. In run 4, 81 scenarios passed. The
other six provoke known issues, and one of them also showed [a new bug](#a-member-with-a-forked-log). In run 5, 75 passed. The same
six failed, and so did six more, on [a starved machine whose clock was stepped](#the-machine-in-run-5).

In run 6, 91 of 98 passed. Six provoke known issues, as before, and `long-outage` showed [a new bug](#old-time-after-a-late-election).
Of all 96 promises, 74 held, 15 were broken, and 7 were not checked. `forked-log` now passes.

In run 7, 85 of 98 passed, and `long-outage` is among them. Six provoke known issues, as before. `certificates` showed
[a small new bug](#a-handshake-that-misses-a-renewal), `reboots` was slow, and five failed while [the machine's disk stalled](#the-disk-in-run-7).
Of all 96 promises, 62 held, 22 were broken, and 12 were not checked. Six of the 22 (12, 32, 43, 49, 63 and 90) rest only on the stall, the slow
reboot or a finding that is about another promise. [Ten new scenarios](#the-scenarios-that-were-added-in-run-7) were then run on the same servers.
**One of them lost acknowledged writes**, by the open bug [suspended-range](../bugs/suspended-range.md), and another showed
[a new bug](#a-name-that-a-restore-forgets).

Of the 87 scenarios of run 3, 80 passed. They include these, which had failed in run 2: `rebuild-handovers`, `total-loss`,
`cut-and-dead`, `reboots`, `many-ranges` and `padded-range`.

## The slow reboot in run 13

With one of three storage nodes dead, a second was shut down cleanly and rebooted. Its process took 1.1 s to begin, and it found its disk current at once.
Two of the eight ranges took a write 1.5 s after the start, and the other six after 3.2 to 4.1 s. No answer was wrong, and no write was lost.
Ten seconds earlier, the same reboot of the other node had passed: it began after 1.2 s, and all ranges served after 1.7 s.

Seventeen clusters shared 30 cores, and the load average was about 300 when it was read, a few minutes later. That probably explains the 1.1 s. The further wait of the six ranges fits
a first election that failed, and Raft's fallback timer of 1.5 to 3 s. **That was not shown**, since the nodes log no elections, so a cause in the servers is not ruled out.
Runs 1, 2, 5, 7 and 9 had the same symptom, before the last fixes. Promise 32, which is about members, is marked as broken only because it shares the finding's name.

## The scenarios that were added after run 12

These six provoke bugs that were found late. In run 13, `plain-calls` failed as below, and the other five passed. They were first run by themselves on 6662a77, on 4 crowded cores. Each also ran against code from before its
fix: the servers of 0714581, or for `guarded-calls` the package `stockclient` of 4c39a15, with the client's own `DeleteRange`.

| scenario | what it does | on 6662a77 | before the fix |
|---|---|---|---|
| `reused-snapshots` | A gateway commits only its primary key. One snapshot meets a lock and is moved back, and one reads the latest version twice. | Passed. | 10 of 10 rounds read wrongly, by [snapshot-keeps-outcomes](../bugs/snapshot-keeps-outcomes.md). |
| `unreadable-values` | A read stalls while its key is overwritten, and the old value's block then fails with `EIO`. | Passed. | Two reads got an empty value, by [read-error-empty-value](../bugs/read-error-empty-value.md). |
| `unreadable-tables` | Under TLS, a node cannot read a key that it must delete. Each other node is then killed in turn. | Passed. | The range stopped, by [read-error-halts-replica](../bugs/read-error-halts-replica.md). |
| `drain-and-restore` | A `restore` forgets the node that `drain` is watching. | Passed. | The command claimed success, by [drain-outlasts-restore](../bugs/drain-outlasts-restore.md). |
| `guarded-calls` | The first try of six kinds of raw write arrives after its caller's repeat. `DeleteRange` and asynchronous `BatchGet` get short deadlines. | Passed. | A swap was made twice, deleted keys stayed, and the client hung. The other five kinds of write were refused even then. |
| `plain-calls` | The same, but the repeat goes through another client, and the transactional client is not wrapped. | **Failed in two runs of two**, by the open parts of [late-first-try](../bugs/late-first-try.md), [delete-range-not-done](../bugs/delete-range-not-done.md) and [async-batch-get-hangs](../bugs/async-batch-get-hangs.md). | Not run. |

First drafts of two failed on 6662a77 by their own set-up, at a load average of 290. In `reused-snapshots` the gateway's lock expired while the scenario held it,
and in `unreadable-values` the fault missed the read twice. A first draft of `guarded-calls` made too few calls on that machine to catch the old `DeleteRange` or `BatchGet`.

These still have no scenario: the siblings of drain-outlasts-restore in `range move` and `maintenance start`, a late first try whose range changes its leader,
and [dropped-log-space](../bugs/dropped-log-space.md), which breaks no promise of the list. Nor has one been added for the bugs that were found after these six were written:
[forgotten-attestation](../bugs/forgotten-attestation.md), [http-list-overlap](../bugs/http-list-overlap.md), [rebuild-revives-transaction](../bugs/rebuild-revives-transaction.md) and [leaving-leader-deadlock](../bugs/leaving-leader-deadlock.md).

## The breaches and their causes

| scenario | run | what showed | cause |
|---|---|---|---|
| `rebuild-churn` | 1 | `range recover` had not ended after 150 s. | [rebuild-starved](../bugs/rebuild-starved.md), which was new, and was fixed before run 3. Each new leader began the wait of 45 s again, and busy members hand over by themselves: here 8 times in 205 s. |
| `total-loss` | 2 | The same, after 75 s. `status` called keys unavailable that the given-up nodes still served. | The same bug. The check excuses that status only once the command has ended. |
| `rebuild-handovers` | 2 | The same, with a handover every 30 s. | The same bug, provoked on purpose. |
| `long-outage` | 6 | After a pause of all members, 15 answers were 45 to 47 s behind the clock. They were in order. | [A new bug](#old-time-after-a-late-election), whose code release 0.1.0 has too. |
| `suspended-ranges` | 8 | Nodes that had been given up served 333 raw requests. 126 acknowledged inserts were lost, and four registers were not linearizable. They served no new transaction. | [suspended-range](../bugs/suspended-range.md). All of those requests came from the check's own gRPC client, which is the case that is still open. |
| `suspended-ranges` | 9 | The same: 293 requests, 110 inserts and two registers. | The same. |
| `suspended-cluster` | 11 to 13 | The same: 269, 330 and 61 requests, 92, 124 and 22 inserts, and five, eight and one of the registers. No stock client was served. | The same bug, in a cluster that has no other storage node. |
| `held-repair` | 9 | A dead node in maintenance lost all 8 replicas to repair within 12 s. | [A new bug](#repair-in-maintenance), which release 0.1.0 has too. |
| `dead-outsider`, `stock-outage`, `outage-bystanders` | 10 to 13 | In an outage, ranges whose nodes were all alive refused some clients, or all, for up to 40 s. | [refused-in-outage](../bugs/refused-in-outage.md) |
| `thief-replies` | 10 to 13 | Plain clients read forged values. | [foreign-pairs](../bugs/foreign-pairs.md) and [planted-route](../bugs/planted-route.md) |
| `plain-calls` | 13 | Late first tries undid later writes, `DeleteRange` left its keys, and a client hung after its batches had expired. | The open parts of [late-first-try](../bugs/late-first-try.md), [delete-range-not-done](../bugs/delete-range-not-done.md) and [async-batch-get-hangs](../bugs/async-batch-get-hangs.md). With the guards, `guarded-calls` passes. |
| `deadlines` | 1 to 13 | The stock client returned 0 and old timestamps. | [stock-old-timestamp](../bugs/stock-old-timestamp.md). With the wrapper, `wrapped-deadlines` passes. |
| `only-voter-copied` | 2 to 13 | Timestamps twice, and out of order. | [only-voter-copied](../bugs/only-voter-copied.md) |
| `slow-reboot` | 2 to 13 | The same. | [restore-slow-clocks](../bugs/restore-slow-clocks.md) |
| `recover-unreached` | 2 to 13 | Timestamps out of order. | [recover-unreached-majority](../bugs/recover-unreached-majority.md) |
| `memory-rolled-back` | 2 to 13 | Answers without a true majority, which `status` called served. In runs 5 and 10, IDs twice. Until run 5, the former leader then stayed a learner. | [memory-rolled-back](../bugs/memory-rolled-back.md). The two members did serve, so `status` only repeats that bug. The learner is [a bug of its own](#a-member-with-a-forked-log). |
| `cut-and-dead` | 2 | No repair. | [cut-and-dead](../bugs/cut-and-dead.md), which was fixed before run 3. |
| `raw-bound-scans` | 2 to 13 | A scan failed. It gave no wrong key. | [raw-bound-scans](../bugs/raw-bound-scans.md) |
| `one-prefix` | 1 | 67 ranges for 20 MB. | [endless-splits](../bugs/endless-splits.md), which was fixed before run 2. |
| `reboots` | 1, 2 | Service resumed after 5.9 s and 3.6 s. The limit is 2 s. | A starved machine: the node took 2.8 s and 1.2 s to begin. See the runs below. |
| `reboots` | 5 | The same, after 8.1 s and 4.8 s. | A starved machine: the nodes took 3.8 s and 1.6 s to begin. The rest of each wait was not traced. |
| `reboots` | 7 | The same, after 5.7 s and 5.8 s. | A starved machine: the nodes took 2.0 s and 3.2 s to begin. The rest of each wait was not traced. |
| `reboots` | 13 | The same, after 4.1 s. | The node took 1.1 s to begin, on a starved machine. The rest of the wait [has only a likely cause](#the-slow-reboot-in-run-13). |
| `rights`, `refusals`, `operator` | 7 | The cluster did not become healthy in 75 s. In `operator`, purged routes were late too. | [The disk stalled](#the-disk-in-run-7) for two minutes. |
| `refusals`, `operator`, `odd-fields`, `saved-state` | 7 | The judge of registers gave up on 12 histories, after a minute each. | The check, after the same stall. Another method finds all of them linearizable. |
| `certificates` | 7 | A member showed its old certificate just after a renewal. | [A new bug](#a-handshake-that-misses-a-renewal), which release 0.1.0 has too. |
| `relay-links`, `stock-crowd` | 5 | No client got anything for 11 s, and for 16 s. | [The machine stood still.](#the-machine-in-run-5) Both gaps are at the same moment, and the check's own sleep of 15 s then took 26 s. |
| `relay-proofs` | 5 | Timestamps were 77 s ahead of the check's steady clock. | The machine's wall clock had been stepped by 66 s. `recover` rightly went by it, and added its 10 s. |
| `storm-five` | 5 | Timestamps fell behind the steady clock, by 16 s in 390 s. They stayed in order. | The same steps, probably: see below. |
| `operator` | 5 | One election in 20 s without a fault. | Probably a starved machine. Both followers lost the leader at once, and it had begun no handover. |
| `many-ranges`, `padded-range` | 2 | Neither ended in its 630 s, so neither was judged. | A starved machine. They now wait until the other scenarios are over. |
| `held-repair` | 3 | A dead node in maintenance had 7 replicas left of 8. | The check. A move was still in flight when the node was killed. See below. |
| `total-loss` | 1 | A read found a value that no write in the record had. | The check. That write was on its way when the record ended, and such writes are now recorded. |
| `restore-dead-node` | 1 | No range served after a restore beside a dead node. | The check's operator. The ranges now wait for `node remove`, [for safety](../bugs/restore-before-rebuild.md), and it gives the command that `status` prints. Promise 68 holds only with that command. |

## The other failures of run 10

Sixteen clusters shared 20 cores, and the load average of the whole machine reached 530.

| scenario | what showed | cause |
|---|---|---|
| `suspended-cluster` | After the restarts of its set-up, the cluster was not healthy in 75 s. One node answered no read or write of a register for 80 s. | Probably the check on a starved machine. From those restarts on, the check's own process answers each node's every reading of the steady clock. Just then, answers went from 60 ms to several seconds at all three nodes. Why one node fared worst was not traced. |
| `stranger` | Its set-up never ended. Every range served, but one kept four voters. | The set-up, as for `cut-and-dead` in run 9. The members changed leader amid a move by hand, with the planner paused, and the command said to ask again. The scenario waits for health instead. But `meridian pause` does say that moves in flight are finished. |

`suspended-cluster` was run once more, with the same servers and seed, and a higher priority for the processor. It reached its fault, and failed by its known issue:
241 requests were served by nodes that had been given up, 93 inserts were lost, and eight registers were not linearizable. `stranger` was not run again.
Both reached their faults in run 11, unchanged. The set-up of `stranger` [was mended afterwards](../replaced-tests.md#changes-that-came-with-the-last-fixes-of-011).

## Repair in maintenance

Promise 60 says that nothing is repaired in maintenance, or within `repair_wait`. But if a surviving replica's node calls itself slow, the planner
waits for only a tenth of `repair_wait`, and looks at maintenance only after that (`repairWaitFor`). That is deliberate, but no document for
operators says so. No data is lost.

The record of run 9 does not show whether a node was slow. The new `slow-survivor` shows the cause: nothing moved while a node was dead in
maintenance, until another node's file system was frozen for 0.5 s at a time. The dead node then lost 2 replicas of 7, and under release 0.1.0, 6 of 8.
`meridian moves` gave "its last copies are at risk" as the reason. That `repair_wait` and `rack_wait` are cut short was only read.

## The other failures of run 9

Up to seven clusters shared 8 cores, and the load average of the whole machine reached 400.

| scenario | what showed | cause |
|---|---|---|
| `total-loss` | Ranges that were cut off took no write for the last 18 s of their lease. | One of their nodes got a SIGKILL that the check had not sent, and a node that restarts has no lease. The kernel had killed nothing for memory. The sender was not found. |
| `cut-and-dead` | Its set-up never ended. | The check. An election left a range with four voters while the planner was paused. The set-up [now allows for that](../replaced-tests.md#changes-to-the-outside-check-in-run-9). But `meridian pause` does say that moves in flight are finished. |
| `stolen-store` | Writes stalled for over 7 s, and routes for 6 s. | The shared disk stalled. In one second, all twelve members of four clusters said that their disks were slow or hung. |
| `lying-node` | The judge of registers gave up on two histories. | The same stall, which left 20 s of writes with unknown outcomes. The zone test, as in [run 7](#the-disk-in-run-7), finds all eight registers linearizable, and catches a planted stale read in each. |
| `storm-five` | The cluster was not healthy 75 s after the storm. | Probably the machine. All five members called their disks hung, and one saw a new leader 51 times in 90 s. Why the leadership moved so often was not traced. |
| `reboots` | Service resumed after 5.5 s. | Probably the machine: the node took 2.1 s to begin. |

The last five, and `held-repair`, were then run once more with the same servers and seed, at most five clusters at a time, and passed.
So did `total-loss`, with another seed. `cut-and-dead` and `total-loss` had been changed by then. The failures in run 9 stand in the record.

## The scenarios that were added in run 9

They first ran with the others in run 10.

| scenario | what it does | on 803697f | on release 0.1.0 |
|---|---|---|---|
| `stock-outage` | Five nodes, and the members are off for 40 s. `client-go` puts, swaps and reads on older streams. One client opens its first stream in the outage, and one only swaps. | **The last two got nothing from any range.** The others were served. That is the cost of [suspended-range](../bugs/suspended-range.md), and breaks promise 51. | All were served. |
| `outage-bystanders` | The same with seven nodes and TLS, while the members hang, and three nodes without replicas fail. | The same, in both of two runs. | Not run. |
| `thief-replies` | A thief takes a node's place, adds a foreign key to a batch, and plants a route. | **Both plain clients read forged values**, by [foreign-pairs](../bugs/foreign-pairs.md) and [planted-route](../bugs/planted-route.md), which breaks promise 82. Both guarded ones did not. | Not run. |
| `slow-survivor` | See [above](#repair-in-maintenance). | **Breaks promise 60.** | The same. |
| `rebuild-twice` | All keys are rebuilt, and again after a `restore`. | Passed. | Caught [rebuilt-epoch-back](../bugs/rebuilt-epoch-back.md). |
| `http-routes` | PD's HTTP API is asked for a route through a `recover`. | Passed. | Caught [http-old-route](../bugs/http-old-route.md). |
| `four-voters` | Ranges get a fourth voter while two nodes stutter, and the other two disks are then lost. | Passed. | Not run. It is unlikely to hit the moment of [fourth-voter](../bugs/fourth-voter.md). |
| `stranger` | A range leaves both partners of a hung node, and then loses a node and its route. | Passed twice. A first draft failed in its set-up. | Its range stopped, as in [stranger-without-route](../bugs/stranger-without-route.md). |
| `returned-node` | A removed node returns after a `restore`, and leads. | Passed twice. | The running `rawkv` was never served again, as in [tombstone-returns](../bugs/tombstone-returns.md). |
| `forgotten-node` | A new `rawkv` starts while every route names a node that a `restore` has forgotten. | Passed twice. | It stopped at an earlier bug, so it has not been shown to catch [empty-store-address](../bugs/empty-store-address.md). |
| `router-detour` | A `Router` reaches only a relay that it was not given. | Passed. | It got no route: those members name no relays ([router-ignores-relays](../bugs/router-ignores-relays.md)). |

`suspended-ranges` now also has idle `rawkv` clients send puts, gets, batches and swaps to the woken nodes, and the judge `P4/stock-rival`
looks at each try. On 803697f the nodes served none of 75 tries, while they served 199 requests of the check's own client. On release 0.1.0 they served 5.
In one earlier run on 803697f, the woken nodes served nobody at all, for a reason that was not found. So a pass of this scenario can be luck.

`total-loss` [no longer needs](../replaced-tests.md#changes-to-the-outside-check-in-run-9) nodes that reach no other server to go on serving. It passed on 803697f,
and on servers that were built to ask the coordinator for every request.

Of the newest bugs, these still have no scenario: `consent-beyond-plan`, `leftover-without-routes`, `old-tombstone`, `disk-lost-across-restore`,
`reverse-scan-first-range`, `copy-index`, `query-flood`, `pausing-relay`, `adopted-move-in-rack`, `ended-copy-adopted`, `swapped-address-advice`,
`cert-issue-race`, `thief-names-cluster`, `new-node-joins-thief` and `second-word-not-sought`.

## Single scenarios after run 9

These ran on e932441, which has the third fix of [suspended-range](../bugs/suspended-range.md), five or six at a time on 8 cores. Four are new.

| scenario | outcome |
|---|---|
| `suspended-ranges` | Passed. On 803697f, with the same seed, it lost 102 acknowledged writes. |
| `suspended-cluster` (new) | The same fault for a whole cluster of three, which new nodes replace. **It lost 108 and 139 acknowledged raw writes** in two runs, by the open part of that bug. No stock client and no new transaction was served. |
| `dead-outsider` (new) | The one node of four that has no replica dies in an outage. **Every range stopped**, in both runs ([refused-in-outage](../bugs/refused-in-outage.md)). |
| `outage-bystanders` | **Every range now stops for all clients** once two of its four outsiders have failed, by the same bug. It did so in both runs. The time before that is now also judged by itself. |
| `total-loss` | Passed, with [a stricter judge](../replaced-tests.md#changes-to-the-outside-check-in-run-9), which 803697f fails. |
| `lost-cluster`, `unheard-ranges` (new) | They demand the 40 s of service that `total-loss` used to. Each passed twice, and failed on servers that ask the coordinator for every request. |
| `long-outage` | Passed five times, and three times on 803697f. It had failed once for the author of that fix, when a range took 18 s to serve where 10 s are allowed. The cause is not known. Here the longest wait after a node's hang was 5.3 s, and 4.2 s on 803697f. |
| `stock-outage`, `thief-replies` | Failed as in run 9, by their known issues. |
| `slow-survivor`, `held-repair`, `ban-check`, and the other seven of run 9 | Passed. |

## What run 8 cannot see

[The scenarios of run 9](#the-scenarios-that-were-added-in-run-9) have since closed the first and third of these gaps, and part of the fourth.

- **The cost of [suspended-range](../bugs/suspended-range.md) to promise 51.** The judge `live/outage` counts only the writes of the check's own gRPC
  client, which the nodes do not take for `client-go`. In an outage, `client-go` is now served only on streams that were open before. So one that is new,
  idle or reconnected, only swaps, or has batching off waits for the coordinator. That breaks promise 51 as it is listed, and no scenario judges it.
- **A stall of `rawkv` that is in the record, but is not judged.** In `long-outage`, a node hung for the first 20 s of an outage. From 30 s to 40 s, its four
  ranges took 716 writes of the check's client, and none of `rawkv`, whose calls waited or failed until the coordinator was back.
  Release 0.1.0, run once afterwards with the same seed, does the same: 902 writes, and none. So the fix above did not bring it. The likely cause is that
  `client-go` drops a route after a failed call, and needs the coordinator for a new one. That was not shown.
  On the other ranges of three replicas, `rawkv` never waited over about 0.5 s in the first 40 s of either outage.
- **Whether that fix works.** `suspended-ranges` aims only the check's own client at the woken nodes. No request of `client-go` was among
  the findings, but nothing shows that one was sent there.
- **Most fixes since run 7.** No scenario has been added for them. The run shows that they broke nothing that the scenarios reach, and not that they work.
  Only `wrapped-deadlines` uses package `stockclient`, and only its wrapper for timestamps.
- **The other known issues.** Seven of the README's 27 showed. See [what "held" does not cover](#what-held-does-not-cover).
- **Full size, and rare races.** This is one seed, on small clusters that share one machine.

## The disk in run 7

From minute 27.5 to minute 29.5, the disk that all clusters share took seconds for a write. None of the clusters that were running
acknowledged a write to a register within the client's 1 s, and new storage nodes took over 30 s to begin. Members of all five scenarios
logged that their disks hung. No scenario does that to the machine, and its cause was not found. The timestamps that were given meanwhile were right.
The two scenarios that had not been abandoned by then took writes again at once.

In four scenarios, the search for a linear order of the registers then ran out of time. The check counts that as a breach, and it stands
in the table below as `P4/registers`. Every written value is unique, so the question can also be decided exactly, by the zone test of Gibbons and
Korach. That found no violation in any of the 32 registers. It did catch a stale read that was planted in each, and the real ones of
`suspended-ranges`. The judge has not been changed.

These five scenarios and `reboots` were then run once more, with the same servers and seed, three at a time. All passed, which covers
promises 29, 38, 78, 84 and 91. The failures in run 7 stand in the record.

## A handshake that misses a renewal

[The guide](../../docs/operating.md) says that the next connection uses a renewed certificate. But only one handshake at a time reads the
files, and one that overlaps it takes the last certificate (`Identity.fresh`). That one was still valid. On one member alone, beside three callers that
kept connecting, it happened after 3 of 150 renewals, and after 5 of 150 in release 0.1.0. Without those callers it happened after none.
The check calls it `renewal-missed-by-handshake`. It breaks promises 80 and 93. Promise 90 is marked as broken only because it shares the finding's name.

## A name that a restore forgets

A removed member's name is refused at another address, also after a power cut. But `restore` replaces the earlier lists of members, which are the
only record of such names, so `member add` then accepts it. That breaks promise 87, in release 0.1.0 too. No wrong answer was shown:
the removed member, started on its old disk, heard of the new generation and took no part. The check calls it `name-reused-after-restore`.

## The scenarios that were added in run 7

These ten were first in a whole run in run 8. Before that, they ran together on 4e5fb1b with the seed 13528, four at a time on 8 cores, with 177 faults and 325 controls
caught. Eight passed. They took 660 s in all, which adds about 8% to the whole check. All but `suspended-ranges` then ran again with the seed 30214, and had the same outcomes.
A *mutant* here is a build of the servers with a safeguard edited out.

| scenario | promise | verdict | what it does | what else it caught |
|---|---|---|---|---|
| `suspended-ranges` | 70, and so 8, 12, 15 and 43 | **broken** by suspended-range | All nodes of four ranges are suspended with their clocks, are given up, and wake. They served 323 raw requests, and 128 acknowledged inserts were lost. They served no new transaction. | It passes if the nodes wake with their true clocks. |
| `member-rules` | 87 | **broken** by name-reused-after-restore | A member is added, a live one removed, and its name used again. | Mutants without the wait of 35 s, and without the check of names. |
| `member-rules` | 96 | held | `upgrade finalize` meets a member that is dead, paused, cut off or not started. | A mutant that ignores such members. |
| `pd-writes` | 88 | held | Writes of `pd-ctl` are sent with each role. | A mutant that lowers `max-replicas`. |
| `elections` | 89, 92 | held | Reads, IDs and changes are asked for while the leader fails in six ways. | Mutants that hold a call for 60 ms, and that call every unanswered change not begun. The second showed in one change only. |
| `bad-entries` | 94 | held | A stolen `store` certificate commits three entries that cannot be decoded. | A mutant whose node exits. |
| `bad-backups` | 66, 95 | held | `restore` gets 18 damaged files, a foreign one, and two directories in use. Backups and logs are searched for the secret behind a real pass. | Mutants that skip the checksum, and that keep the secret. |
| `lost-primaries` | 69 | held | A rebuild loses the commits of transfers whose payees are still locked. | A mutant that lists no locked keys. |
| `unnamed-nodes` | 73 | held | Nodes that a rebuild gave up unnamed return, before and after a second restore. | On release 0.1.0, [unnamed-nodes-return](../bugs/unnamed-nodes-return.md). |
| `options` | 54 | held | 47 answers that depend on an option are compared with the protocol's, at each node. | A mutant that ignores `key_only`. |
| `most-nodes` | 57 | held | Four of seven nodes are lost in turn. All members are away for 48 s amid the first repair. | It was not tried so. |

Four first drafts failed by their own fault. `pd-writes` compared the end of a maintenance to the nanosecond, and `options` did not take
"unimplemented" for a refusal. `bad-entries` lost its connection to the real node's, and then sent an entry that is rightly ignored. `unnamed-nodes` left a move half
done under a pause. `elections` passed, but missed its second mutant until its faults came amid its changes.

## Old time after a late election

In run 6, `long-outage` paused all three members for 48 s. They woke together, and had a leader 1.16 s later. Its first 15 answers
with timestamps were 45 to 47 s behind the clock, and within about 0.1 s they were right again. None was repeated or out of order.
This breaks promise 21. A lock that is taken with such a timestamp has already expired, so its transaction may be aborted.

By reading, a member leaves a pause out of its clock, and the leader gives that time back at a tick, once it serves. Until then
`behindAfterPause` holds timestamps back, but only for 1 s after the member woke. An election that ends later finds that guard
gone. Release 0.1.0 has the same function. The bug was open on 6081c74.

It was then repeated on three members alone, with no load. All were paused for 10 s, and two followers were woken. The table
counts the tries in which a timestamp was over 4 s older than its request.

| the second follower woke | 6081c74 | release 0.1.0 |
|---|---|---|
| 2 s after the first | 9 of 10 | 10 of 10 |
| with the first | 0 of 10 | 0 of 10 |

A first draft woke one fixed member and then both others. It showed the bug in 1 try of 10 on each, when that member won.

## A member with a forked log

After the fault of [memory-rolled-back](../bugs/memory-rolled-back.md), the former leader returns with committed entries that the
group has replaced. It then takes no further entry. This was shown on three members alone, with no load:

| it was away for | what follows |
|---|---|
| over 10 s, and is a learner | `status` says that it has no vote, and advises to wait. One that was watched got its vote after 1,184 s. |
| less, and still votes | `status` says "healthy", and that any member can be lost, and `ready` succeeds. But it had applied 13 entries, and the others 62. With the other follower killed, no change was saved, and timestamps stood at their ceiling. |
| less, and no member was put back | All three had applied 71 entries, and the change was saved. |

By reading, Raft answers an append below its commit index with success. The leader then takes the forked entry for a match, and
ignores the rejections that follow, until it has compacted its log and sends a snapshot. Neither `status` nor `ready` compares
what the members have applied. Emptying the member's directory ends it. This breaks promises 40 and 76. The check calls it
`diverged-member`, and the scenario `forked-log` shows it.

## The machine in run 5

Drafts of new scenarios ran on the same 7 cores for most of the run, one to three at a time. The load average reached 380.

Between minutes 17 and 24, the machine's wall clock was also stepped ahead at least six times, by 173 s in all. Each scenario's log has
both clocks, and the same steps show in processes outside the run. No scenario does that to the machine. It fits a virtual
machine that is suspended. The judge `P1/clock` goes by the steady clock, and has not been changed. The check now prints such a step.

In `storm-five`, the lag began after the first step, and grew through dozens of elections. A likely cause is that each stall cost
a little time, which the wall clocks could not give back while their step was being waited out. That was not shown.

These six scenarios were then run once more, with the same servers and seed, three at a time and with nothing else on those cores.
All passed. The failures in run 5 stand in the record.

## held-repair in run 3

The scenario begins maintenance of a node, waits 5 s for moves to end, and counts the node's replicas. It then kills the node and
the leader, and demands the same count 12 s later. But maintenance, unlike `pause`, does not stop balancing among the other nodes.
The range descriptors in the nodes' write-ahead logs show what happened:

| second | event |
|---|---|
| 10.4 | Maintenance of node 7 begins. All 8 ranges are on nodes 1, 2 and 7, and node 10 is empty. |
| before 12.3 | Range 15 gets a learner on node 10, and promotes it. |
| 15.6 | Node 7 and the leader are killed. Range 15 still has four voters. |
| before 17.5 | The voter that is too many has been removed. The planner chose the dead one, by a rule that release 0.1.0 has too. |

So nothing was repaired. No range got a new replica between the kill and the count, and a copy in that time is what would break
promise 60. The scenario passed unchanged in runs 4 and 5. It has since [been replaced](../replaced-tests.md#a-change-to-the-scenario-held-repair)
by one that waits until balancing is over.

One thing was not traced. Writes to range 15 stalled for 2.2 s during its move, before any fault. That fits a transfer of
leadership that timed out, which takes 1.5 s, on a machine with several times more runnable threads than cores.

## Runs of single scenarios

`held-repair` was run once more, alone, with the servers and seed of run 3. It passed. The failure in run 3 stands in the record.

`reboots` and `total-loss` were run once more after run 2, with its servers and seed, and with nothing else on the 8 cores. Both passed.
That took back no breach of promise 72, which `rebuild-handovers` then broke without any handover of the members' own.

The new scenarios were first tried on 5c993f7, with the seed of run 1:

- `slow-copies` and `outgrown-peers` failed there, and pass since their bugs were fixed.
- `many-ranges` passed in 346 s, `padded-range` in 171 s, and `restore-dead-node` with its new operator. So `padded-range`
  does not show [compressed-move](../bugs/compressed-move.md), which was then open.
- The other scenarios that are new in run 2 had the same outcome as there.
- First drafts of `slow-copies`, `only-voter-copied` and `slow-reboot` passed, because their faults missed. That of `forged-commands`
  failed its own control after a change of leader. All four were corrected.

## The scenarios that were added after run 5

These eleven were first in a whole run in run 6, and passed. Each had been tried against servers that should fail it, where there were such.

| scenario | what it does | what it caught |
|---|---|---|
| `stolen-relay` | A thief tells five kinds of lie, announces itself as the leader, and floods the members with polls. | A client built without its check of proofs. Each run also requires that a member's lie is believed. |
| `stolen-gateway` | A thief floods with the largest batches, and polls. | It was not tried so. |
| `stolen-store` | A thief speaks for every node, reports false routes, and runs a copy of a node's disk. | Members built without their check of a node's holder. Each run also requires that the thief may speak for its own nodes. |
| `lying-node` | A thief's node claims a write of the future at a `restore`. | It was not tried so. |
| `certificates` | Files are spoiled and renewed, and stock clients look for the leader. | Each run requires that `--trust-relays` sends a client to the relay. |
| `late-copies` | One or two copies of nine kinds of write arrive late, and then those of a bank's requests. | On 5c993f7, [late-delete-range](../bugs/late-delete-range.md), and the reversed copies of [raw-swap](../bugs/raw-swap.md). |
| `deleted-primaries` | A transactional `DeleteRange` meets the locks of dead gateways. | On 5c993f7, [delete-range-half-transaction](../bugs/delete-range-half-transaction.md). |
| `odd-bounds` | Scans cross the empty key, and a bound with a suffix. | On 5c993f7, [suffixed-bound](../bugs/suffixed-bound.md). |
| `restore-reused` | A backup lists a retired node at a live one's address. | On 5c993f7, [restore-reused-address](../bugs/restore-reused-address.md). |
| `restore-unmounted` | A node that is newer than the backup starts once without its disk. | On 5c993f7, [unmounted-newcomer](../bugs/unmounted-newcomer.md). |
| `forked-log` | See [above](#a-member-with-a-forked-log). | That bug, on f963405. |

The new `held-repair` caught members that were built to ignore maintenance.

On f963405, these twelve were then run together three times on 7 cores, with the seeds 23139, 5750 and 16630. All passed each time,
but `forked-log`, which failed each time. By their durations and those of run 4, the whole check should take 12 minutes on 32 cores
with 16 scenarios at a time, and 13.5 with 13. Run 6 took 13, with 15 at a time on 28 shared cores.

Three first drafts failed on f963405. In `stolen-relay`, writes stalled for 12 s, while nine scenarios shared 7 cores. It passed with
the same floods beside six others. Its frames of noise, each of which costs a handshake, were then made four times rarer. `lying-node`
expected other words in a refusal, and `certificates` did not look like a stock client to the members.

## What "held" does not cover

Some open bugs break promises that are marked as held, because no scenario reaches them, or none did in these runs:
[raw-swap](../bugs/raw-swap.md) for a batch that is sent again,
[no-witness-left](../bugs/no-witness-left.md), [node-memory-rolled-back](../bugs/node-memory-rolled-back.md), those that need a stolen
certificate with replicas, or a member's, and the rest of [the known issues](../../docs/known-issues.md) that the table above does not name. Steady clocks are changed only in `suspended-ranges` and `suspended-cluster`.

## Each promise, in run 13

The check printed this table. The cause that it calls unknown is [the slow reboot](#the-slow-reboot-in-run-13). Promises 86 to 96 were added to the list in a second reading.

Run 4 broke 1, 2, 3, 8, 15, 16, 20, 22, 24, 34, 44, 64, 65 and 74. Run 5 also broke 19, by memory-rolled-back, and 4, 21, 27, 28, 29, 32 and 49,
in the six scenarios that its machine disturbed. Neither had scenarios for 81, 82, 86, 90 and 93. Run 6 broke the same as run 4, and 21.

Run 7 broke 1, 2, 3, 8, 12, 15, 16, 20, 22, 24, 32, 34, 43, 44, 49, 63, 64, 65, 74, 80, 90 and 93.
It did not check 29, 38, 78, 84, 87, 88, 89, 91, 92, 94, 95 and 96. Those were judged afterwards, on the same servers: 87 was broken, and the others held.

Run 8 broke 1, 2, 3, 8, 12, 15, 16, 20, 22, 24, 34, 43, 44, 64, 65, 70 and 74.

Run 9 broke 1, 2, 3, 8, 12, 14, 15, 16, 20, 22, 24, 32, 34, 43, 44, 49, 57, 60, 64, 65, 70, 74 and 81. Its new scenarios then broke 51 and 82.

Run 10 broke 1, 2, 3, 8, 15, 16, 19, 20, 22, 24, 34, 44, 46, 51, 64, 65, 68, 74 and 82. The second run of `suspended-cluster` then broke 12, 43 and 70.

Runs 11 and 12 each broke 1, 2, 3, 8, 12, 15, 16, 20, 22, 24, 34, 43, 44, 51, 64, 65, 70, 74 and 82.

| # | promise | verdict | cause, or limits |
|---|---|---|---|
| 1 | No timestamp is given twice, through crashes, pauses, … | broken | only-voter-copied (open); restore-slow-clocks (open in part) |
| 2 | Each timestamp is above every one that any … | broken | only-voter-copied (open); recover-unreached-majority (open); restore-slow-clocks (open in part) |
| 3 | A wall clock that jumps or goes back, … | broken | restore-slow-clocks (open in part) |
| 4 | A storm of timestamp requests causes no repeated … | held | left out: the peak load |
| 5 | With no reachable majority, requests for timestamps and … | held | left out: changes of placement |
| 6 | A deposed leader never answers them. … | held |  |
| 7 | A placement command applies only if its range's … | held | left out: merges, transfers and additions |
| 8 | Stale routing yields a retryable error, never wrong … | broken | raw-bound-scans (open); suspended-range (open in part) |
| 9 | Commands from a deposed leader are harmless. … | held | left out: merges, transfers and additions |
| 10 | A new leader issues no move on a … | held | left out: moves other than repairs |
| 11 | No scheduling action leaves a range with fewer … | held |  |
| 12 | Acknowledged writes are never lost. … | broken | delete-range-not-done (open in part); late-first-try (open in part); suspended-range (open in part) |
| 13 | A dead node or rack sets off no … | held | left out: the limits at each moment |
| 14 | Replicas and leaders are moved as nodes die, … | held | left out: full or hot nodes |
| 15 | Killing, pausing, cutting off or restarting any node … | broken | async-batch-get-hangs (open in part); only-voter-copied (open); recover-unreached-majority (open); restore-slow-clocks (open in part); suspended-range (open in part) |
| 16 | A member that comes back with an old … | broken | memory-rolled-back (open) |
| 17 | So does a storage node. … | held |  |
| 18 | What the coordinator has confirmed as saved is … | held | left out: `recover` and `restore` |
| 19 | IDs are unique, also across recover and restore. … | held |  |
| 20 | A batch is exactly as many consecutive timestamps … | broken | only-voter-copied (open); restore-slow-clocks (open in part) |
| 21 | The physical part stays near real time. No … | held | left out: most clocks wrong at once |
| 22 | PD's Go client and client-go work unchanged, at … | broken | async-batch-get-hangs (open in part); delete-range-not-done (open in part); late-first-try (open in part); raw-bound-scans (open); stock-old-timestamp (open in part) |
| 23 | To our client a failover is no error: … | held |  |
| 24 | Our client refuses a timestamp below one that … | broken | recover-unreached-majority (open); restore-slow-clocks (open in part) |
| 25 | Clients, relays and storage nodes use only their … | held | left out: clients and relays that start among two clusters |
| 26 | With TLS, our client keeps 1 and 2 … | held | left out: a relay that lies in its tunnel, or in datagrams |
| 27 | While a majority with verified disks is connected, … | held | left out: a stock client that starts |
| 28 | One slow, lossy or frozen member, relay or … | held | left out: stalls of under 5 s |
| 29 | Leadership does not bounce, and stays on a … | held | left out: sick links |
| 30 | A route contains its key, routes never overlap, … | held |  |
| 31 | Router.Do gets a fresh route after a stale … | held | left out: `Do` itself: the check calls `Locate` |
| 32 | A rebooted member needs no operator if a … | broken | timing/reboot in reboots (UNKNOWN) |
| 33 | Of three, one that is down for over … | held |  |
| 34 | A copy of a member's disk, a swapped … | broken | only-voter-copied (open) |
| 35 | serve never founds a cluster. init does so … | held |  |
| 36 | A new member costs no majority until it … | held |  |
| 37 | A removal that would leave no running majority … | held | left out: a removal that must be refused |
| 38 | A removed member stops by itself within a … | held | left out: a delay of under 5 s |
| 39 | Gateways, stock clients, relays and storage nodes learn … | held | left out: replacing all members |
| 40 | A rolling restart that waits for ready costs … | held | left out: stock clients |
| 41 | A member whose disk hangs or is full … | held | left out: hung disks; one full disk beside another fault |
| 42 | A write is acknowledged only once a majority … | held |  |
| 43 | A read sees every write that was acknowledged … | broken | suspended-range (open in part) |
| 44 | Optimistic transactions are atomic and read one snapshot, … | broken | raw-bound-scans (open) |
| 45 | A crash leaves no split, merge, copy or … | held |  |
| 46 | A range survives the loss of any minority … | held |  |
| 47 | A node with an old disk never takes … | held | left out: that the directory is set aside |
| 48 | A second process, from a copied volume or … | held |  |
| 49 | A node that was stopped cleanly, or crashed … | broken | timing/reboot in reboots (UNKNOWN) |
| 50 | A node that was started empty by mistake … | held |  |
| 51 | Ranges whose nodes are all alive serve through … | broken | refused-in-outage (open) |
| 52 | No range serves later than 40 s into … | held |  |
| 53 | A range leader that is cut off from … | held |  |
| 54 | Every field of a request is honoured or … | held | left out: the members' options; checksums, heartbeats and the resolving of locks |
| 55 | DeleteRange of rawkv and of txnkv each leave … | held |  |
| 56 | The GC safe point never goes back, and … | held |  |
| 57 | Repair finishes unaided, through failovers, if each range … | held | left out: the loss of most nodes at once |
| 58 | The budgets are hard limits on ordered copies, … | held | left out: all but the mean rate |
| 59 | Replicas follow the rules and lie in different … | held | left out: labels in rules |
| 60 | Nothing is repaired within repair_wait or rack_wait, in … | held | left out: `rack_wait` |
| 61 | drain empties a node without loss, and is … | held |  |
| 62 | A range without a majority is never shrunk … | held |  |
| 63 | range purge touches no data, and the routes … | held |  |
| 64 | After recover or restore, even twice from one … | broken | restore-slow-clocks (open in part) |
| 65 | recover is refused while a leader or a … | broken | recover-unreached-majority (open) |
| 66 | restore refuses a damaged or foreign file, a … | held |  |
| 67 | Members of the old generation are shut out … | held |  |
| 68 | After either command, ranges report again and newer … | held | left out: a large cluster. Beside a dead node, the operator gives the `node remove` that `status` prints |
| 69 | range recover loses writes only to the keys … | held | left out: a search for locks that is cut short |
| 70 | It never lets two groups serve one key, … | broken | suspended-range (open in part) |
| 71 | It refuses a node that was heard within … | held |  |
| 72 | It can be run again after an interruption … | held | left out: wide spans |
| 73 | Nodes that it gave up never return as … | held | left out: a restore that no witness of the rebuild answers |
| 74 | status calls keys or timestamps served only on … | broken | memory-rolled-back (open) |
| 75 | It calls them unavailable only if they are, … | held |  |
| 76 | Every other warning, remedy and message claims only … | held | left out: all but that a sound cluster is called healthy, one claim of a spare member, and the success of `drain` |
| 77 | status works without a majority, and says who … | held | left out: most kinds of wait |
| 78 | Exit codes 2 and 4, and HTTP statuses … | held | left out: most of the HTTP API |
| 79 | Without --certs or --insecure a server listens only … | held | left out: most methods; listening on loopback |
| 80 | A revoked certificate loses its connections at every … | held | left out: revoked servers |
| 81 | A stolen gateway, relay or store certificate cannot … | held | left out: false routes from a relay; a thief that has replicas; floods that fill a machine |
| 82 | A stolen store certificate cannot speak for another's … | broken | foreign-pairs (open in part); planted-route (open in part) |
| 83 | No one identity can use up a process's … | held | left out: floods; memory |
| 84 | Every admin action is in the audit log, … | held | left out: changes of members, and the commands for disasters |
| 85 | A cluster can be upgraded and rolled back … | held | left out: formats that must be refused |
| 86 | recover and restore stop at a storage node's … | held | left out: `recover`; writes that were planted on honest nodes |
| 87 | A member's name cannot be used again at … | held | left out: a removal through the HTTP API; `recover` |
| 88 | A write of pd-ctl is refused, audited and … | held | left out: `pd-ctl` itself: the check sends its requests; drains and moves that are accepted |
| 89 | Reads and requests for IDs are held through … | held | left out: calls at the leader that fails; streams |
| 90 | With TLS and without --trust-relays, no stock client … | held | left out: a relay's own answer |
| 91 | A command that would destroy something asks first. … | held | left out: Ctrl-C |
| 92 | The error code not-begun means that the request … | held | left out: actions other than a revocation |
| 93 | Certificate files that are half written or wrong … | held | left out: a change of authority |
| 94 | With TLS, a log entry that cannot be … | held | left out: entries that decode; panics in Raft |
| 95 | A backup does not hold the secret for … | held | left out: renewed secrets |
| 96 | upgrade finalize is refused unless every member is … | held | left out: a member that lacks the level, since there is only one |
