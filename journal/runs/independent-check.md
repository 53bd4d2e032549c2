# Independent check of the whole system

**The checker for issues 11 and 12 is kept in [check/](../../check/main.go), and `make check` runs
it.** It found no repeated or smaller timestamp, no repeated ID and no lost write in this version,
and it finds all three in a3ea655. Earlier runs found [eight other things](#findings), each of which
led to a fix. [The runs for issues 13 to 16](#the-runs-for-issues-13-to-16) led to two more fixes, and
leave one slow reboot unexplained. [The runs after the ban check](#the-runs-after-the-ban-check)
found nothing, and neither did [the latest run](#the-run-after-the-last-fixes), which played all 37
scenarios on 294ebf8.

Its author wrote none of Meridian, and worked from the documents and the command line alone. The
[check of the previous version](independent-check-a3ea655.md) has a page of its own.

## What is promised, and what judges it

A *judge* is one check of the record of what clients sent and got back. A *control* is a violation
that is planted on purpose, to show that a judge can fail.

| promise | where | judge |
|---|---|---|
| Timestamps are unique, and above all that were received before the request. | P1 | `P1/unique`, `P1/order` |
| IDs are unique, also across `recover` and `restore`. | P1 | `P1/ids` |
| A timestamp is normally within a few seconds of when it was issued (we allow 5 s). | package `timestamp` | `P1/clock` |
| `recover` and `restore` are refused while the group lives. | recovery.md | `P1/refusal` |
| Without a majority there is no timestamp, ID or route. A deposed leader gives none. | P2 | `P2/silence` |
| `serve` never founds a cluster, and `init` founds one once. | issue 11 | `P2/silence`, `P1/ids` |
| Epochs never go back, and routes do not overlap. | P3 | `P3/epochs`, `P3/overlap` |
| A stale route gets an error, never wrong data. Reads are linearizable. | P3, storage-node.md | `P4/registers` |
| No acknowledged write is lost. Snapshots add up, and hold every earlier commit. | P4 | `P4/inserts`, `P4/bank`, `P4/commits` |
| A second process never evicts a live storage node. | storage-node.md | `P4/evicted`, `live/exit` |
| A new leader makes no move from a stale range map. | P5 | `P5/moves`, for repairs only |
| Repair keeps its budget, leaves ranges in service, and finishes. | P6 | `P6/budget`, `live/service`, `live/stuck` |
| An old or empty disk catches up before it votes or answers. | P7 | `P2/silence`, and all judges of P4 |
| A gateway that reaches any member is served (we allow a stall of 5 s). | P8 | `timing/P8` |
| `status` claims only what is known. | P9 | `P9/too-good`, `P9/too-bad` |
| A reboot beside a dead member or node needs no operator, and at most 2 s. | issue 12 | `live/service`, `timing/reboot` |
| Interrupted commands can be run again. Clients outlive changes of members. | issue 12 | `live/stuck` |
| A role allows only its own calls, and a revoked certificate gets nothing. | threat-model.md | `security/role`, `security/revoke` |

## Method

Each of the first 25 scenarios has a cluster of its own: three or five members, a relay, and three
to five storage nodes, each in a network namespace. Seven scenarios use mutual TLS. Partitions are
nftables rules, and clients still reach both sides. The long faults last 36 s, which outlasts the
timers of 10 to 30 s that the documents name. A disk is damaged only when the cluster is whole, so
the promises' assumptions hold. Two scenarios put a disk back to a random snapshot of the whole run,
amid random reboots and partitions.

The clients are package `client`, the stock PD client, `txnkv` and `rawkv`, probes that are pinned
to each member and relay, and a client that sends each register operation once, also along old
routes. One clock times every request and answer. The load is a few hundred requests a second for
each cluster, so this is no test of the peak.

Each of the 17 judges must catch a violation that is planted in a copy of the real record. One
more scenario rolls back every machine with its memory, and must be caught repeating IDs and losing
writes. Findings that need no judge, such as `P4/evicted`, have no planted control.

## Runs

The machine had 32 cores and a load average of 100 to 1,000, so the timings say little.

| commit | seed | scenarios | faults | timestamp answers | acknowledged writes | [findings](#findings) |
|---|---|---|---|---|---|---|
| a3ea655 | 1 | 8 | 105 | 153,587 | 54,401 | see below |
| 2da546f | 1 | 18 | 319 | 247,606 | 103,410 | slow reboots; P8 |
| e015c59 | 2 | 9 | 213 | 164,076 | 77,260 | 1 and 2; slow reboots |
| 9b1c7dd | 3 | 24 | 619 | 546,188 | 270,677 | 1, 3 and 4; P8 |
| 86441ce | 3 | 25 | 503 | 464,348 | 243,843 | 1, 3 and 4 |
| acb2ac7 | 3 | 25 | 668 | 1,222,092 | 463,991 | 5; P8 |
| acb2ac7 | 3 | 2 | 45 | 206,111 | 57,585 | 6 |
| 098e590 | 3 | 25 | 715 | 1,393,961 | 484,066 | 1, 6, 7 and 8 |
| **0ec8dcc** | 3 | 25 | 710 | 1,421,264 | 505,388 | nothing |

The run on 0ec8dcc was made once, after the fixes for 098e590, by someone who wrote neither Meridian
nor the check. It caught 411 controls, and met the limits for P8 and for reboots. A seed does not
fix the timing, so one clean run does not prove that a rare finding is gone.

In a3ea655 it found these cases of issue 11: a rival cluster from a wiped member (11.1), a second
group from an old disk after a recovery (11.3), a moved member that was trusted (11.4), writes lost
to a hung node and its copy (11.6), an evicted live node (11.8), false verdicts of `status` (11.13),
and both reboots of issue 12. That run did not show the race of two recoveries (11.2).

## Findings

1. **After all members were paused for 13 s, the leader served at its old ceiling,** 10 to 12 s in
   the past, for about 0.3 s. It was mended, and did not recur on acb2ac7. On 098e590, 30 answers
   were stale again, the first by 11.1 s, because an idle leader raised its ceiling too late. That
   was mended too, and did not recur on 0ec8dcc.
2. **Sizes are rough.** A range with a value of 1 MB declared 2.2 kB for 75 s, and its neighbours
   declared 2.0 MB for 1 MB. No document promises better, but budgets count these sizes.
   Small ranges are now measured exactly, and large ones are still estimated.
3. **A member that had been dead for 16 s still had its vote,** so the clean reboot of another
   stopped all timestamps until it returned. We guessed that short lapses of the leader restart the
   timer, but the scenario `hiccups` refuted that. It was mended, and did not recur on acb2ac7.
4. **`status` called keys unavailable for 32 s while every range took writes.** A copy of a node
   waited for a peer, while the original and that peer served on, out of the members' reach. It was
   mended, and did not recur on acb2ac7.
5. **On acb2ac7, a new leader's time stood still, 9 to 11 s in the past.** Both followers had
   been paused for 12 s, and one of them then won the election. The scenario ended 1.7 s later, so
   we do not know how long it lasts. The timestamps were unique and in order. A message that waited
   in a buffer no longer sets the clock (c5c6709), and the finding did not recur on 0ec8dcc.
6. **On acb2ac7, one repair took 15.1 s for 9.0 MB of declared sizes, at a budget of 400 kB/s.**
   Either the budget was breached, or the estimates shrank after the checker had read them. The
   record cannot tell which. On 098e590, 9.0 MB took 16.1 s and 7.0 MB took 16.6 s. It was mended as
   told below, and both repairs on 0ec8dcc kept the budget.
7. **On 098e590, `status` briefly called keys unavailable while every range took writes.** Just
   after a partition healed, it combined the old lists of unheard peers with a node that had just
   been lost. It now calls that state unknown, and the finding did not recur on 0ec8dcc.
8. **On 098e590, two ranges were not repaired in 75 s,** as told below. The likely cause was mended,
   and the finding did not recur on 0ec8dcc.

**P8, on acb2ac7:** our client and `Router` were served in all five faults. The stock client stalled
for 9.0 s when only members and storage nodes could reach the leader, and for all 36 s in most
earlier runs. **Reboots** beside a dead member or node took 2.2 to 8.3 s in several runs on the
busy machine. They met the 2 s in one run at a raised priority, and on acb2ac7.

**On 098e590, two ranges that had lost one disk served on, but were not repaired in 75 s:** their
reports were never corroborated, although the other live replica's disk held what they claimed. The
likely cause, which the logs cannot prove, is that the coordinator asked a node only on the stream
that had named it last, even if the node had abandoned that stream. A unit test reproduces that
fault, and the coordinator now asks on all of a node's open streams. The scenario passed on 0ec8dcc.

**Findings 2 and 6 recurred on 098e590, and the storage node had two faults:** each copy began with
a free burst of 256 KiB, which really exceeded the budget, and Pebble's estimate of a range's size
missed the memtable and counted overwritten values and a neighbour's blocks. A copy now pays from
its first byte, and a range of up to 8 MiB and 4,096 keys is measured exactly; larger ones are still
estimated. The author of the fix then ran `repair` twice with seed 3, and both runs passed: three
repairs of 6.0 to 6.2 MB of counted sizes took 21, 34 and 52 s on the busy machine.

## Errors of the check itself

| false alarm | cause | change |
|---|---|---|
| A cluster never became whole. | Nodes that served were still marked as flapping. | They count if they were heard within 2 s. |
| Sizes never arrived. | It waited for exact sizes. | It counts declared sizes, and the budget is 400 kB/s instead of 200. |
| A range took no write. | Its client gave a lookup only 200 ms. | Lookups get 2 s, beside the writes. |
| `status` was too pessimistic. | Two real outages were shorter than 1 s. | A fault that made a write fail excuses the verdict. |
| Answers came without a majority. | A shell's SIGHUP ended two paused members, which were restarted. | Each scenario has its own session. |
| Three scenarios did not start. | A new `txnkv` client failed, amid changes of leader. | Its start is retried. |
| A drain kept failing. | The interrupted drain had finished. | That refusal counts as done. |

## What it does not cover

It does not make clocks jump, drop unsynced writes in a power cut, delay packets, or run
`--lease-only`. It has no hostile peers, floods or oversized requests (12.1 to 12.6), and does not
check request options or the GC safe point (11.10, 11.11). It does not forge a deposed leader's
commands, or read the dashboard. [The latest run](#the-run-after-the-last-fixes) lists further gaps.

## The runs for issues 13 to 16

Someone who wrote none of Meridian added eight scenarios and one judge, which makes 33 and 18.

| promise | scenarios | judge |
|---|---|---|
| `range recover` loses only writes that no survivor had, and only on the keys that it lists. | `rebuild`, `rebuild-churn` | all of P3 and P4 |
| It refuses running nodes, and can be run again, twice at once, and through a failover. | the same | `P4/refusal`, `live/stuck` |
| Lost nodes never return, and a pair that is only cut off stops before the new ranges serve. | the same, `rebuild-live-pair` | `P4/rival`, `P4/inserts` |
| Under TLS, answers through a relay keep P1, P2 and P8, also for a new gateway and after `recover`. | `relay-proofs` | all of P1, `P2/silence`, `timing/relay` |
| With `--trust-relays`, stock clients are served through broken links and lost frontends. | `relay-links` | `timing/P8` |
| Pipelined stock streams keep P1 while frontends pause for 5 to 200 ms. | `stock-crowd`, `relay-proofs` | all of P1, `P1/count` |
| The budgets hold through changes of leader. | `repair-handovers` | `P6/budget` |
| The loss of one rack stops no range, even while replicas move within it. | `racks` | `live/service` |

Where the two disks die one after the other, no loss is excused. Where the survivor is cut off
first, writes to the listed keys are excused from just before that cut until the loss, and the
bank's sum is no longer judged. Such a scenario must really lose a write, as a control.

Each commit had one whole run, with seed 3, on 20 cores of a machine with a load average of about
200 to 300. **No run had a wrong timestamp, ID, route or read, or lost a write that P4 protects.**

| commit | scenarios passed, of 33 | faults | timestamp answers | acknowledged writes | controls caught | findings, numbered below |
|---|---|---|---|---|---|---|
| f3963d2 | 33 | 1,281 | 1,744,953 | 562,338 | 582 | nothing |
| d8fc2e2 | 31 | 1,238 | 1,575,018 | 537,998 | 546 | 10; a failed set-up |
| **e0f8b74** | 30 | 1,212 | 1,470,026 | 503,596 | 579 | 11; two controls planted nothing |

9. **The loss of one rack stopped ranges,** in 3 of 9 rounds of `racks`, in each of two trials
   before these runs. A move within the rack had left two voters of four there. The simulator had
   shown it, and [its test had been weakened](../replaced-tests.md#changes-since-e1802fd). It was
   mended in 6ce6377, and did not recur.
10. **Open: after a `range recover` that lost writes, a running `txnkv` client committed nothing**
    for the remaining 95 s, while reads went on. The range of one account took about 130 extra
    writes a second, and its three disks still held a primary lock from just before the survivor was
    cut off. The client's source explains it: the client caches a transaction's outcome, takes the
    primary lock for resolved, and retries without a backoff. It was not mended in these runs. [It
    has been since](../range-recover.md).
11. **Open: a clean reboot beside a dead storage node took 5.2 s, against a limit of 2 s.** The node
    was up after 1.5 s, and its eight ranges resumed between 1.8 and 5.2 s. The machine was
    overloaded, and the other two runs met the limit, but we have not shown that load was the cause.

| error of the check | cause | change |
|---|---|---|
| In a trial, the bank's sum and `status` were blamed beside a cut-off pair. | The new ranges serve before the command ends, and `status` believes the operator. | The sum is excused from when the nodes are given up, and "unavailable" from then until the rebuild. |
| In a trial, 6.1 MB were repaired in 14.5 s, at 400 kB/s. | Three of the ranges had begun to move as the budget was lowered. The other five kept it. | `repair-handovers` lowers the budget first, and waits. |
| On d8fc2e2, `repair` gave up before its fault. | Its victim held too few bytes. | It takes the node with the most replicas (bab7628), and then passed on that commit. |
| On e0f8b74, `store-disks` missed a control. | The record's last entry was not its latest, so the planted write overlapped a real one. | Planted violations now follow the latest entry. The saved record, judged again, catches all 18. |
| On e0f8b74, `rebuild` lost no write where it must. | Probably the dead nodes' kernels delivered their buffered entries after the cut ended. | None. That run showed nothing about a lossy rebuild in this scenario, but two others did. |

The check still has no lying relay, `DeleteRange`, `--accept-total-loss`, rule of five replicas, or
peak load. It does not judge the speeds of issues 13 to 16, or the throttle's response to latency.

## The runs after the ban check

Someone who wrote none of Meridian added four scenarios, which makes 37, and one client to them all.

| promise | where | scenarios | judge |
|---|---|---|---|
| `Client.Timestamps` gives consecutive timestamps that each keep P1. | package `client` | all | all of P1 |
| A pair that was given up answers nothing, even if it was suspended and wakes cut off. | P4 | `rebuild-suspended`, `rebuild-live-pair` | `P4/rival`, `P4/inserts` |
| A range whose nodes are all alive needs no coordinator. | P8 | `ban-check` | `live/service` |
| Beside a dead node, a leader that loses the coordinator hands over after 5 s (we allow 7 s). | P8 | `ban-check` | `timing/reboot` |
| A deposed leader of a range answers nothing, even if it passes its ban check. | P3 | `deposed-store` | `P4/rival`, `P4/registers` |
| A stock `txnkv` client carries on after a rebuild that lost writes. | recovery.md | `rebuild`, `rebuild-churn` | `live/stuck` |
| A rolling restart that `meridian ready` paces fails no request of our client for a timestamp, and can be finalized. | upgrading.md | `rolling-restart` | `live/ready`, `timing/restart` |
| A member or relay that is cut off is not called ready (we allow 7 s). | P9 | `rolling-restart` | `P9/ready` |
| Storage nodes run as `meridian-store`. | operating.md | all | none of its own |

**Each of the 37 scenarios passed once, with seed 3, but not in one run or on one commit.** Findings
10 and 11 did not recur. Both lossy rebuilds really lost writes, 281 and 124 inserts.

| commit | scenarios | faults | timestamp answers | acknowledged writes | controls caught | findings |
|---|---|---|---|---|---|---|
| d05e2f1 | the first 13, without `Client.Timestamps` | 307 | 534,383 | 223,854 | 234 | nothing |
| acaac6e | `rebuild-suspended`, `ban-check` | 28 | 173,337 | 34,311 | 36 | nothing |
| 20db1c3 | the other 22 | 1,149 | 2,578,544 | 469,812 | 383 | nothing |

Two runs were cut short to spare the shared machine, when no scenario had logged a violation: the
first after 13 scenarios, and a second after a minute. Their unfinished records were not judged.
The load average on 32 cores reached 294 in the first, and was 78 to 163 later. Thirteen scenarios
side by side add about 200 to it on a busy machine, and three add about 30.

`rolling-restart` failed in its trial by an error of the check: it ran `upgrade finalize` without
`--yes`. Only that was changed before its run.

`make check SEED=3` repeats everything. The scenarios take about 77 minutes in all, which should be
7 minutes at the default of 13 side by side, and 26 minutes with `CHECKFLAGS='-parallel 3'`.

The check pauses processes but not their clocks, so `rebuild-suspended` alone would not tell a lease
from the ban check. It has only one release, so it tests no change of format level. The findings
`P4/rival`, `P9/ready`, `live/ready` and `timing/restart` have no planted control.

## The run after the last fixes

**All 37 scenarios passed in one run on one commit, 294ebf8, with the new seed 4.** Someone who wrote
none of Meridian ran `make check SEED=4 CHECKFLAGS='-parallel 5'` once, with the check unchanged. It
took 15.5 minutes on 28 of 32 shared cores. The load average was 17 to 80, and 58 on average.

| faults | timestamp answers | IDs | reads of registers | acknowledged writes | verdicts of `status` | controls caught |
|---|---|---|---|---|---|---|
| 1,517 | 4,546,220 | 145,289 | 687,117 | 1,008,267 | 3,205 | 653 of 653 |

| kind of promise | findings |
|---|---|
| Safety: P1 to P7, P9, roles and revocation | 0 |
| Liveness: service, stuck commands, exits and panics | 0 |
| Timing: P8, relays, reboots and rolling restarts | 0 |

- The two lossy rebuilds lost 28 and 226 acknowledged inserts, as they must. P4 allows that, since
  two of three disks were destroyed and `range recover` listed the keys.
- The slowest reboot beside a dead member took 0.54 s. The two clean reboots beside a dead storage
  node took 0.29 and 0.32 s, so finding 11 did not recur. It remains unexplained.
- `meridian ready` paced 28 restarts, in which no range went without a write for over 0.38 s. It
  refused all 12 members and relays that were cut off. The 0.38 s was read from the record
  afterwards, and no judge sets a limit on it.
- Of 342,979 acknowledged inserts, 313 were not read back. They were acknowledged as the final
  reading began, or during it.

The lists of promises above were compared again with README.md, promises.md, upgrading.md,
operating.md and the help of `meridian ready`. P1 to P9 have not changed. Besides the gaps that are
named above, **the check does not judge these promises:**

| promise | where | what the check lacks |
|---|---|---|
| A storage node is ready only once each replica has heard from its leader and caught up (4d1033d). | operating.md | It requires that a restarted node becomes ready. It never asks one that is cut off or behind, so a node that claimed to be ready too soon would pass. |
| A member that may not vote is not ready. | operating.md | It expects a refusal only from members that are cut off. |
| Gateways see no error while members restart. | upgrading.md | Only our client's timestamps are judged. Storage nodes restart in the same rounds, without `meridian maintenance`, and some reads and writes that are sent only once fail then. |
| Two releases work together, an upgrade can be rolled back, and finalizing is refused while a member is down. | upgrading.md | It has one release, and finalizes only with every member up, which changes nothing. |
| Data of a newer format, or from before 0.1.0, is refused and left untouched. | upgrading.md | It has no such data. |
| Replicas and leaders follow the labels that a rule names (befdb15). | operating.md | It sets no rule, and changes no label. |
| One stolen certificate cannot have a last copy deleted (2ac79f5). | threat-model.md | It has no storage node that lies. |
| The waits, stalls and repair times against PD. | README.md | Its load is about a thousand timestamp requests a second for each cluster. It allows a stall of 5 s. |

No scenario aims at the rare histories that the simulators found and that c22380f, 8bb397e, 7e2a520
and c488bb3 mended. This run shows only that those fixes broke nothing that it covers.

## The runs with seed 5

Two checkers who wrote none of Meridian each ran the unchanged check once, with `-parallel 5`.

| commit | mean load average | scenarios passed | faults | timestamp answers | acknowledged writes | controls caught |
|---|---|---|---|---|---|---|
| 29ab287 | 398 | **35 of 37** | 1,537 | 4,364,745 | 952,249 | 651 of 653 |
| 9242bfc | 30 | 37 of 37 | 1,553 | 4,528,870 | 1,002,449 | 653 of 653 |

In the first run, `status` once called timestamps unavailable during a handover, which breaks P9, and one
control planted nothing. [The first is mended, and the second is not](../getting-through-ci.md#under-far-heavier-crowding).
A seed does not fix the timing, and the second run was far less crowded, so it does not prove that fix.
The check does not judge the two exceptions to P6, nor the stock client's bug after a cancelled call.

## The runs for the serving lease

Someone who wrote none of Meridian added two scenarios and two judges, which makes 39 and 20. They
were for a first design, in which storage nodes renewed each other's leases of 20 s. A second such
person reviewed them, and rewrote them for the lease of 40 s from the coordinator alone. They found
that lease kept, and one defect in the group's clock, which is finding 12.

| promise | where | scenario | judge |
|---|---|---|---|
| Three nodes that hold all of a range, and are only cut off, stop before `--accept-total-loss` replaces it. | P4 | `total-loss` | `P4/rival`, and all of P4 |
| They serve for 40 s (we allow a stall of 5 s), and never after that. | recovery.md | `total-loss` | `live/outage`, `P4/lease` |
| The command waits for 45 s of silence (we allow 1 s for the last heartbeat). After a change of leader it waits 45 s again. | recovery.md | `total-loss` | `P4/wait`, `live/stuck` |
| It refuses nodes that were heard within 10 s, and a total loss without the flag. | recovery.md | `total-loss` | `P4/refusal` |
| It lists the lost keys, and loses no others. The lost nodes never return. | P4 | `total-loss` | `P9/rebuild`, `P4/inserts`, `P4/rival` |
| Ranges serve through the first 40 s of an outage of the coordinator (we allow a stall of 5 s). | P8 | `long-outage` | `live/outage` |
| They then stop, even if their nodes restart. | P8 | `long-outage` | `P4/lease` |
| A range with a hung node, or with one replica, stops at once. | P8 | `long-outage` | `P4/lease` |
| It goes on if that node wakes within the lease (we allow 10 s, and a stall of 5 s). | P8 | `long-outage` | `live/outage` |
| All go on once the coordinator is back, even beside a dead node (we allow 5 s from its first timestamp, and a stall of 5 s). | P8 | `long-outage` | `live/outage`, `live/service` |

Both judges have a planted control. `total-loss` must really lose writes, and its clients must be
served by both the old range and the new. The binaries of 7bd130b have no lease, and are the control
of `P4/wait`. The runs shared five cores, three at a time.

| scenario | binaries | seed | findings |
|---|---|---|---|
| `total-loss` | 7bd130b | 6 | 7,069 answers from rivals, 607 lost inserts, 4 registers that are not linearizable, 125 missed commits, 2 waits that were too short |
| `total-loss` | the lease | 6 | nothing |
| `long-outage` | 7bd130b | 6 | 9,845 answers that the lease or the rule for one replica forbids, as expected |
| `long-outage` | the lease | 6 | 12, in 9,329 timestamps |
| `long-outage` | the lease | 7 | nothing |
| the four of `rebuild`, and `ban-check` | the lease | 6 | nothing |

With the lease, the old range served for 39.3 to 39.4 s after the cut. The new one began after 45 s,
or 60 s with a change of leader. On 7bd130b it began after 12 s, and the old one served until the
cut ended. In an outage the ranges served for 39 to 40 s, and went on within 0.8 s of the first
timestamp. The run with seed 7 does not close finding 12.

12. **Fixed in fe78ec9, except where one wall clock is also far behind: after all members had been paused, time could stay behind by the length of the pause, for
    five minutes.** After a pause of 48 s, timestamps were 48 s old until the scenario ended 20 s
    later, across a change of leader. They were unique and in order, so P1 holds. But locks expire
    by them, and a gap should be [given back](../rejoining.md#a-jump-of-the-steady-clock) when the
    wall clocks confirm it. Three members alone show it: stop them all with SIGSTOP for 20 s, resume
    them, and run `meridian timestamp`. That gave 2 of 13 clusters with the lease, and 1 of 12 on
    7bd130b. The one that we watched was put right after 300 s, and `status` then called it
    healthy. So the gap is probably taken for [a step of the clocks](../ceiling.md#the-clock).
    `long-outage` fails whenever this happens. [rejoining.md](../rejoining.md) has the cause and the fix.
13. **Not explained: with the first design, `recover-five` never became healthy before its first
    fault, and had four timestamps that were about 8 s old.** Up to seven clusters shared the five
    cores. It passed when fewer did. `P1/clock` would still refuse those timestamps.

| error of the check | cause | change |
|---|---|---|
| A trial saw no rival on 7bd130b. | While the old range served, no client looked for the new one. | One client keeps looking up routes, and a control demands answers from both. |
| A set-up of `total-loss` got stuck. | Amid changes of leader, a range kept four replicas under the paused planner. | The planner runs for 1 s if nothing has moved for 10 s. |
| `P4/lease` could pass without a lease. | Every range could have a replica on the failed node. | Half the ranges are kept off that node. |
| `P1/clock` refused timestamps that were 43 s old, in the first 0.4 s after a pause of 45 s. | They lay just below the old ceiling. Nearness to the clock is promised only "normally". | It excused the first second after an outage. **A second reader found that less strict, and it is reverted**, so `long-outage` fails if this recurs. |
| A range took no write for 8.8 s, from 10 s after the members were restarted. | The members needed 13 s on crowded cores, and storage nodes promise to go on only once they are back. | The allowance is 5 s from the first timestamp, which must come within 20 s as before. |
| On 7bd130b, a range seemed not to resume for 64 s after its hung node woke. | The client's route was older than the last move, and it sent nothing to the third replica. That one answered as soon as the client could learn of it. | Routes are renewed before an outage. All ranges then resumed within 0.3 s, in three runs, one of them on 7bd130b. |

These scenarios do not cover suspended clocks, a survivor on a copied disk, or the handover after
15 s by a leader that alone is cut off.

## The run with seed 8

All 39 scenarios passed in one run on ddba08b, seven at a time, at a mean load of 55 on 32 cores.
There were 1,532 faults, 4,828,420 timestamps, 1,015,757 acknowledged writes and 3,494 verdicts of
`status`, and all 766 controls were caught. In `total-loss` the old range served for 39.6 s after the
cut, and the new one began at 45.7 s. Finding 12 did not recur, which one run does not prove.

The check does not cover P6's limits at each moment, since it judges only a whole repair's mean rate.
Nor does it combine a rebuild with `restore` or `recover`.

## The runs at format level 2

A model that wrote none of the product moved the check to transactions, and added nine scenarios and eight promises.
[Replaced tests](../replaced-tests.md#the-promise-check) has each change. It read the documents, the commands' help and the public client packages.

All three runs kept their disks in memory, since other work shared the machine's disk, and repeated their steps for at most 30 s instead of 90 s.
A scenario needs about 1.5 cores. With 13 on 8 to 14 crowded cores, a timestamp took 200 ms and a write over a second.

| run | commit | seed | scenarios played, of 137 | passed at the first try | faults |
|---|---|---|---|---|---|
| 1, in pieces while the check was being mended | 6f9e4e4 to 490f7ca | 8055565 | 74 | 60 | 1,021 |
| 2, stopped to free the machine | 5487d50 | 10671526 | 34 | 32 | 444 |
| 3, stopped for the same reason | ef2873e | 2620852 | 90 | 87 | 1,531 |

Before those, a trial with seed 11 and a start with seed 16375006 were starved by a load of 900, and judged no answer wrong. They showed errors of the check.
The worst was that its readers rolled back the registers' writes before a slow machine could commit them.

| run | scenario | finding | whose fault |
|---|---|---|---|
| 1, 2 | `restore-no-witness` | **Wrong answers.** The operator truly named a rebuild's only survivor as switched off. The pair that had been given up then served 4,674 and 1,928 requests, epochs went back, and snapshots missed confirmed transfers. | The product's: [named-survivor](../bugs/named-survivor.md) |
| 1 | `long-keys` | Of four nodes one died, and was repaired. A second died 7 s after it, and every range stopped for over 10 s, though each had a majority. Both survivors still had both dead nodes among their three notaries. | The product's |
| 1 | `one-clock`, `all-clocks` | Registers took no write for 5 to 7 s. | Starvation. Both passed in run 2. |
| 1, 2 | `suspended-cluster` | It never became healthy before its fault. The check answers each reading of these nodes' clocks, and a read took 2.8 s. | Probably the check's. That thread now has a higher priority. |
| 1 | `many-ranges` | It was not done in 10 minutes. Writing to 6,000 ranges took 175 s and 250 s while run 2 shared the cores. | Not told apart from starvation |
| 1 | `control` | A rollback of everything repeated no ID, since IDs now start from the time. | The check's |
| 1 | `returned-node`, `drain-and-restore`, `restore-unmounted`, `stranger`, `restore-old-rebuild` | The operator's steps did not fit what the roll remembers, or named a node that was starting. | The check's |
| 1 | `stolen-store`, `thief-replies` | The thief named no format level, or demanded ALPN, so its control failed. | The check's |
| 3 | `long-keys` | **Still broken:** the same pause as in run 1, with 9 s between the deaths (promises 11 and 15). | The product's |
| 3 | `reboots` | Service resumed 2.054 s after a clean reboot beside a dead storage node. The limit is 2 s (32 and 49). | Not told apart from a busy machine. It passed in run 1. |
| 3 | `store-disks` | Time stood still from 30 s after three of four keepers had gone, as the documents say (21). | The check's, which had not noted that they were away. With that noted, it passed on the same seed. |
| 3 | `many-ranges`, run beside the others | It was again not done in 10 minutes. Splitting took 380 s, and the first write to every range 232 s. On quieter cores in run 1, those had taken 127 s and 9 s. | Probably starvation. **It has never ended at level 2.** |

**Run 3 found no wrong answer** in 3.3 million timestamps and 499,272 acknowledged writes, and caught 3,566 controls. Of 104 promises, 88 held, the five
above were reported broken, and 11 were not checked: 35, 37, 39, 53, 56, 66, 82, 87, 89, 92 and 95. Those 11 had scenarios that passed in run 1.
`restore-no-witness` and `suspended-cluster` passed.

| in run 3 | scenarios |
|---|---|
| Cut short | `gc`, `damaged-stores`, `long-outage`, `total-loss`, `suspended-ranges`, `dead-outsider`, `most-nodes`, `lost-primaries` |
| Not reached | `client-outage`, `outage-bystanders`, `four-voters`, `returned-node`, `no-majority`, `membership`, `status`, `links`, `hiccups`, `member-disks`, `store-clones`, `careless`, `ban-check`, `scans`, `single-keys`, `late-copies`, `hasty-calls`, `reused-snapshots`, `unreadable-values`, `unreadable-tables`, `deleted-primaries`, `restore-reused`, `raw-bounds`, `limits`, `saved-state`, `rights`, `member-rules`, `elections`, `bad-backups`, `options`, `stolen-store`, `thief-replies`, `slow-survivor`, `only-voter-copied`, `outgrown-peers`, `recover-unreached`, `raw-bound-scans`, `padded-range` |

All of those but `padded-range` had passed on an earlier commit. The new scenarios have not been tried on a build that has their bugs, apart from `restore-no-witness`.

`meridian-lab dev` at 22aefb4 served timestamps and the bank at its first start, after SIGTERM, and after SIGKILL.

## The runs with the timestamp lease

A model that wrote none of the product added seven promises, of which five have no scenario, and the scenarios `takeovers` and `power-cut-zone`.
No scenario assumed an election or a jump of 3 s at a failover, so none was replaced. Disks were again in memory, and steps repeated for 30 s.

**Run 4** played the 51 scenarios that bear most on the lease and on recovery, on 523c656f with seed 11386155. Six ran at a time on nine shared
cores, at a load of 130 to 260. It found no wrong answer in 1,484,797 timestamps and 286,097 acknowledged writes, with 845 faults, and caught
1,962 controls. 49 scenarios passed, and `long-keys` was among them. The table has the other two, and the trials beside that run, with the same seed.

| scenario | programs | finding | whose fault |
|---|---|---|---|
| `reboots` | 523c656f | Service resumed 2.77 s after a clean reboot beside a dead storage node. The limit is 2 s. | Probably starvation. The node's first log line came after 1.7 s, and an ordinary write then took 0.23 s. |
| `many-ranges` | 523c656f | It was not done in 10 minutes. Splitting took 450 s. | Probably starvation |
| `takeovers` | 523c656f | Nothing | |
| `takeovers` | 0.1.1, as a control | Time jumped at all four failovers, by about 2.5 s. | Expected |
| `power-cut-zone` | about 523c656f | It never got to its fault, since it asked for a move that would have put two replicas in one zone. | The check's. It now lets the planner spread them, and then passed. |
| `takeovers`, `power-cut-zone` | 446b9036 | Nothing | |
| `many-ranges`, alone on six cores | 446b9036 | Nothing. It ended for the first time at level 2, after 451 s. Splitting took 115 s, and repair 142 s. | |

On 523c656f the two zones recovered by themselves. That promise was then withdrawn, since the rule behind it could lose writes
beside old disks. The scenario now accepts `recover` and `node remove`.

**Run 5** played all 139 scenarios on 40911cbe with seed 14785865, in 13 minutes. 24 ran at a time on 32 cores, at a load of about 480, and
`many-ranges` was given six of those cores. It found no wrong answer in 5,168,061 timestamps and 842,275 acknowledged writes, with 2,022 faults,
and caught 5,628 controls. 138 scenarios passed, including `reboots` and `many-ranges`. Of 111 promises, 106 held, and 107 to 111 were not checked.
The README admits that 108 is not always kept.

`padded-range` failed. It was not done in 10 minutes, so it had no fault and its record was not judged. Its disks show that it had written about 1,348 of
its 1,500 values, and was still writing three a second. It is meant to run after the other scenarios, and we had started it first. We played it once
more, with the same programs and seed, while the last of the others ended. It then wrote all values in 62 s, and passed.

Besides those five promises, these runs leave out AF_XDP, real disks, the peak load, and the fault of a member that is both put back with its memory
and restarted beside a short cut. The simulator found wrong answers of that kind in 523c656f, and run 4 did not.
