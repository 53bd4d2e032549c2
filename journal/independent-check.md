# Independent check of the whole system

**The last round, on a7337e1 and real disks, ended in FAIL.** It recorded no wrong answer: P1 to P7 held. But in one
scenario of 150 a stock transactional client stopped for good, after all three members were replaced within 15 s.

The check was written from the documents alone, by someone who wrote none of the system and did not read it. Another such
person ran the last round, with the check unchanged. There is an earlier [check of the baseline](independent-check-baseline.md).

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
| **a7337e1** | real | 1,246 | 2,743,411 | **FAIL** | 5 |

1. **One machine that lost its disk twice stopped a range for good.** Repair promoted the new replica before it removed the
   lost one, and two of four voters remained. The two are now [swapped in one joint change](replacing-a-dead-voter.md) (b605b8e).
2. **"Balancing waits until every node and range has reported" was false.** About 10 s after a failover, leaders were balanced
   with 2 live nodes unheard, though only reported ones were used. It now waits at least a minute for a whole view (b605b8e).
3. Both `meridian store` examples in the storage node's guide were refused as written. They are mended.
4. **P3 was broken once:** after a `restore`, clients were routed to the bootstrap range, so an epoch went back. Fixed in 948d141.
5. **A stock transactional client is stranded when every member it knows is replaced within 30 s.** See below.

## The last round: a7337e1

| promise | verdict | checked |
|---|---|---|
| P1 | held | 2,743,411 timestamps: 354,666 of stock clients, 735,260 through relays |
| P2 | held | 136 required silences, with 187,961 refusals in them |
| P3 | held | 43,981 routes, 4,236 epochs, 57,039 stale-route probes |
| P4 | held | 10,184 transfers, 4,624 snapshots, 6 audits, 138,286 raw operations, 255 changes with dead nodes |
| P5 | held | 235 lists of moves after a failover |
| P6 | held | 69 copies, at 5.6 MB/s (node) and 11.7 MB/s (rack) of a budget of 24, while the bank went on |
| P7, time, bad input, the documents' statements | held | |
| IDs, TLS | held | 65,597 IDs, 19 forbidden calls |
| liveness | **broken** | 150 scenarios; three violations, all in the random faults with TLS |
| controls | 16 of 16 caught | |

The faults, counting the kills that end each run: 666 kills, 22 stops, 71 freezes, 162 partitions, 90 wipes, 76 old disks,
152 reboots, 3 member replacements, a recovery, a restore, a hung and a full disk. Also 273 splits, merges, moves and transfers
by hand. Findings 1, 2 and 4 did not recur.

**The failure.** "The bank does not run after 60s", twice, and "no final audit". `txnkv` polls the GC safe point through an etcd
client, which refreshes its list of members only every 30 s. The client started at 12 s, and the three members were replaced at
18, 25 and 31 s, before its first refresh. It went on dialling the old addresses, and from 137 s to the end at 309 s refused its
own reads: "start timestamp may fall behind safe point". This is no effect of a busy machine: earlier rounds were slower, so a
refresh had time to fall before the last old member stopped.

Every range was whole, and the other clients went on. Afterwards, outside the verdict, a new client audited a copy of that
run's disks: all 1,634 acknowledged transfers were there, and the accounts added up. Replacing members a minute apart should
avoid it; a restart of the client ends it.

## Changes to the check

After the first round the disks moved to memory, since the shared disk had stalled for 10 s at a time and two bad-input cases
had missed their limit; a new cluster's first range was exempted from "at least three voters"; and finding 2 was moved from P5
to the documents' statements. All three were [reviewed](replaced-tests.md). The first was less strict, so the last round is
on real disks again. On ea7bc98 two controls were missed, because the system itself exposed the rollback they rest on; that
scenario was mended.

## Not covered

Clock steps, lost unsynced writes, forged commands, peak load, and the bank's p99 during repair. Deposed leaders' commands were
tested only by freezing and cutting off real leaders. Balancing is watched for 30 s of its minute. The scenario aimed at finding 1
strikes when a route shows the successor as a full voter, which is now after the joint change; the moment inside it is left to
chance, and to `TestRangeOutlivesADeadVoterAndItsReplacement`.
