# Independent check of the whole system

**In the last round, on 735dca0 and real disks, every promise held and no violation was recorded. Its printed verdict is
FAIL all the same, because one of the check's 16 controls was missed:** that control planted nothing. The round was not repeated.

The check was written from the documents alone, by someone who wrote none of the system and did not read it. Another such
person ran the last two rounds, with the check unchanged. There is an earlier [check of the baseline](independent-check-baseline.md).

## What is promised

- P1: timestamps are unique, and above all received before the request was sent.
- P2: no timestamp, ID or route without a majority, or from a deposed leader.
- P3: a stale route gets a retryable error, never data; a deposed leader's commands are harmless. Routes never overlap, and epochs never go back.
- P4: no scheduling leaves a range below a healthy majority; acknowledged writes are never lost. Reads are linearizable, and snapshots add up.
- P5: a new leader makes no move from a stale view.
- P6: repair stays within its budgets, and does not starve clients.
- P7: an old or empty disk, of a member or a storage node, catches up first, with or without a reboot.
- No ID is given twice. Time stays within 5 s of the clock (10 s more after a recovery).
- Liveness: dead nodes and racks are repaired unaided, the cluster returns from a power cut, and clients carry on.
- Replacing a member, `recover` and `restore` keep P1; a removed member stops.
- With TLS, a certificate allows only its role. Bad input gets a clear error.
- Balancing waits for every node and range to report.

## Method

Real processes, each in its own network namespace, fail in scripted and random ways under load. What clients send and get
back is recorded against one clock, and the record is checked against each promise.

The clusters have three or five members, witnessed or lease-only, two relays, and three or eight storage nodes; one uses mutual
TLS. The clients are stock `pd/client`, `txnkv` (a bank) and `rawkv`, package `client`, and clients pinned to each member, relay
and storage node. Sixteen controls show that the checks can fail: real faults (disks rolled back with their marks, budgets off,
a node that stays away) and faults planted in a record.

## The rounds

| commit | disks | faults | timestamps | verdict | found |
|---|---|---|---|---|---|
| 151f790 | real | 1,040 | 1,947,217 | FAIL | 1 and 2; also the alarms that led to the changes to the check, below |
| c160bf7 | memory | 1,130 | 2,158,596 | FAIL | 1, 2 and 3 |
| ea7bc98 | memory | 1,179 | 2,924,163 | FAIL | 1, 2 and 3 |
| the fix of 1 and 2, some scenarios only | memory | 283 | 541,269 | FAIL | 4 |
| a7337e1 | real | 1,246 | 2,743,411 | FAIL | 5 |
| **735dca0** | real | 1,237 | 2,779,797 | FAIL | no violation; one control missed |

1. **One machine that lost its disk twice stopped a range for good.** Repair promoted the new replica before it removed the
   lost one, and two of four voters remained. The two are now [swapped in one joint change](replacing-a-dead-voter.md) (b605b8e).
2. **"Balancing waits until every node and range has reported" was false.** About 10 s after a failover, leaders were balanced
   with 2 live nodes unheard, though only reported ones were used. It now waits at least a minute for a whole view (b605b8e).
3. Both `meridian store` examples in the storage node's guide were refused as written. They are mended.
4. **P3 was broken once:** after a `restore`, clients were routed to the bootstrap range, so an epoch went back. Fixed in 948d141.
5. **A stock transactional client stopped for good when all three members were replaced within 15 s.** `txnkv` polls the GC safe
   point through an etcd client, which refreshes its list of members only every 30 s. It went on dialling the old addresses, and
   soon refused its own reads: "start timestamp may fall behind safe point". Earlier rounds had been slow enough for a refresh.
   No data was lost: a new client found all 1,634 acknowledged transfers on a copy of the disks. A live member is now removed only
   once those that stay have been members for 35 s (735dca0). Dead ones go at once, so a client whose members all die within 30 s
   [must still be restarted](../docs/recovery.md).

## The last round: 735dca0

| promise | verdict | checked |
|---|---|---|
| P1 | held | 2,779,797 timestamps: 346,781 of stock clients, 732,601 through relays |
| P2 | held | 136 required silences, with 199,743 refusals in them |
| P3 | held | 38,882 routes, 4,423 epochs, 46,147 stale-route probes |
| P4 | held | 16,384 transfers, 5,847 snapshots, 7 audits, 129,188 raw operations, 254 changes with dead nodes |
| P5 | held | 244 lists of moves after a failover |
| P6 | held | 65 copies, at 7.1 MB/s (node) and 5.9 MB/s (rack) of a budget of 24, while the bank went on |
| P7, time, bad input, the documents' statements | held | |
| IDs, TLS | held | 67,893 IDs, 19 forbidden calls |
| liveness | held | 150 scenarios |
| controls | **15 of 16 caught** | missed: an epoch that goes back |

The faults, counting the kills that end each run: 663 kills, 22 stops, 71 freezes, 158 partitions, 89 wipes, 76 old disks,
151 reboots, 3 member replacements, a recovery, a restore, a hung and a full disk. Also 357 splits, merges, moves and transfers
by hand.

**The missed control** repeats a record's twentieth route answer at its end. This time that answer came half a second after the
storage nodes were started and was empty, so the copy held no fault. Six other early answers, put in its place by hand in the same
record, were all caught. The same check caught its control on a7337e1, and found the real fault 4.

`member replace` of a live member now outlasts the 30 s that the check gives a command. It was killed once, and the check's
ordinary second try finished the replacement.

## Changes to the check

After the first round the disks moved to memory, since the shared disk had stalled for 10 s at a time and two bad-input cases
had missed their limit; a new cluster's first range was exempted from "at least three voters"; and finding 2 was moved from P5
to the documents' statements. All three were [reviewed](replaced-tests.md). The first was less strict, so the last two rounds
were on real disks again. On ea7bc98 two controls were missed, because the system itself exposed the rollback they rest on; that
scenario was mended.

## Not covered

Clock steps, lost unsynced writes, forged commands, peak load, and the bank's p99 during repair. Deposed leaders' commands were
tested only by freezing and cutting off real leaders. Balancing is watched for 30 s of its minute. The scenario aimed at finding 1
strikes when a route shows the successor as a full voter, which is now after the joint change; the moment inside it is left to
chance, and to `TestRangeOutlivesADeadVoterAndItsReplacement`.
