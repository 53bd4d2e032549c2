# Independent check of the version in a3ea655

This is the record of the previous version, and is not kept up to date. Its findings are numbered
apart from those of [today's check](independent-check.md). A *control* is a violation that is made
on purpose, to show that the check can fail.

**The last round, on f369e76 and real disks, passed: no violation, and all 21 controls caught. Two
findings are open all the same.** A stalled stock client ([finding
11](#open-a-stock-client-stalls-after-two-cuts)) was not fixed, and merely did not recur. The fix
for a rival cluster ([finding 10](#open-a-rival-cluster-after-5-s)) was only a wait of 5 s. It
passed because the check's partition lasts 2 s, and a partition of 8 s still broke P1. [Explicit
founding](../rejoining.md) has since closed that hole.

The check was written from the documents alone, by people who wrote none of the system and did not
read it. There is an earlier [check of the baseline](independent-check-baseline.md).

## What is promised

- P1: timestamps are unique, and above all received before the request was sent.
- P2: no timestamp, ID or route without a majority, or from a deposed leader.
- P3: a stale route gets a retryable error, never data; a deposed leader's commands are harmless.
  Routes never overlap, and epochs never go back.
- P4: no scheduling leaves a range below a healthy majority; acknowledged writes are never lost.
  Reads are linearizable, and snapshots add up.
- P5: a new leader makes no move from a stale view.
- P6: repair stays within its budgets, and does not starve clients.
- P7: an old or empty disk, of a member or a storage node, catches up first, with or without a
  reboot.
- No ID is given twice. Time stays within 5 s of the clock (10 s more after a recovery).
- Liveness: dead nodes and racks are repaired unaided, the cluster returns from a power cut, and
  clients carry on.
- Replacing a member, `recover` and `restore` keep P1; a removed member stops.
- With TLS, a certificate allows only its role. Bad input gets a clear error.
- Balancing waits for every node and range to report. Settings, rules and the pause outlast a
  failover.
- A range with a majority of its disks serves, even in the middle of a swap.
- Package `client` answers each `Request` exactly once, and leaves a frontend that it cannot reach.

## Method

Real processes, each in its own network namespace, fail in scripted and random ways under load. What
clients send and get back is recorded against one clock, and the record is checked against each
promise.

The clusters have three or five members, with the quorum check or with the lease alone, two relays,
and up to eight storage nodes; two use mutual TLS. The clients are stock `pd/client`, `txnkv` (a
bank) and `rawkv`, package `client`, and clients pinned to each member, relay and storage node.
Twenty-one controls show that the checks can fail: real faults (disks rolled back with their
rollback markers, budgets off, a node that stays away) and faults planted in a record.

These faults were added after 735dca0: nodes killed inside a joint change, and a leader just after a
removal; nodes started empty by mistake; a node that the coordinator cannot hear; a wiped member
that lists only itself; clients cut off, answered late or never; datagrams lost, doubled, delayed or
blocked; eight placement calls to a deposed leader; and operators' orders across a restart. Of the
five new controls, two lower a single epoch by one.

## The rounds

| commit | disks | faults | timestamps | verdict | findings, numbered below |
|---|---|---|---|---|---|
| 151f790 | real | 1,040 | 1,947,217 | FAIL | 1 and 2; also the alarms that led to the changes to the check, below |
| c160bf7 | memory | 1,130 | 2,158,596 | FAIL | 1, 2 and 3 |
| ea7bc98 | memory | 1,179 | 2,924,163 | FAIL | 1, 2 and 3 |
| the fix of 1 and 2, some scenarios only | memory | 283 | 541,269 | FAIL | 4 |
| a7337e1 | real | 1,246 | 2,743,411 | FAIL | 5 |
| 735dca0 | real | 1,237 | 2,779,797 | FAIL | no violation; one control of 16 planted nothing |
| fea1c5f to 6f5b2af, the new scenarios singly | | | | FAIL | 6 to 10 |
| 78e4a67 | real | 1,425 | 2,738,816 | FAIL | 9, 10 and 11 |
| **f369e76** | real | 1,447 | 2,979,258 | **PASS** | nothing |

1. **One machine that lost its disk twice stopped a range for good.** Repair promoted the new
   replica before it removed the lost one, and two of four voters remained. The two are now [swapped
   in one joint change](../replacing-a-dead-voter.md) (b605b8e).
2. **"Balancing waits until every node and range has reported" was false.** About 10 s after a
   failover, leaders were balanced with 2 live nodes unheard, though only reported ones were used.
   It now waits at least a minute for a complete range map (b605b8e).
3. Both `meridian store` examples in the storage node's guide were refused as written. They are
   mended.
4. **P3 was broken once:** after a `restore`, clients were routed to the bootstrap range, so an
   epoch went back. Fixed in 948d141.
5. **A stock transactional client stopped for good when all three members were replaced within
   15 s.** `txnkv` polls the GC safe point through an etcd client, which refreshes its list of
   members only every 30 s. It went on dialling the old addresses, and soon refused its own reads:
   "start timestamp may fall behind safe point". Earlier rounds had been slow enough for a refresh.
   No data was lost: a new client found all 1,634 acknowledged transfers on a copy of the disks. A
   live member is now removed only once those that stay have been members for 35 s (735dca0). Dead
   ones go at once, so a client whose members all die within 30 s [must still be
   restarted](../../docs/recovery.md).
6. **A range stopped with two of three voters alive**, when its leader died just after committing a
   removal. A removed voter is now kept until a replica that has applied the removal dismisses it
   (7c42f49).
7. **Two nodes started empty by mistake could not go back to their own disks**, and their ranges
   stayed stopped. Now they can (c4c99aa).
8. A node cut off from the coordinator alone had 14 or 15 replicas replaced needlessly. It now gets
   ten times as long (1a3a18d).
9. **With eight nodes, the planner gave the two empty nodes of finding 7, the stand-ins, a majority
   of some ranges**, which stopped when the right disks returned. Stand-ins now get fewer than half
   of any range's replicas (d581055).
10. **A wiped member that listed only itself founded a rival cluster, and broke P1, P7 and IDs.**
    Fixed for a machine that has not rebooted (caf2f66, b42e4a9). After a reboot it now waits 5 s
    (f369e76), which only narrows the hole.
11. **A stock client got no timestamp for 19 s, 16 of them after its cut had ended.** Not fixed.

## The last round: f369e76

| promise | verdict | checked |
|---|---|---|
| P1 | held | 2,979,258 timestamps: 374,461 of stock clients, 804,450 through relays; 3 starts of a wiped member that listed only itself |
| P2 | held | 147 periods in which nobody had the right to answer, with 169,967 refusals in them |
| P3 | held | 52,550 routes, 4,805 epochs, 36,096 stale-route probes |
| P4 | held | 20,172 transfers, 7,481 snapshots, 13 audits, 165,803 raw operations, 254 changes with dead nodes, 2 ranges whose nodes were killed inside a joint change |
| P5 | held | 218 lists of moves after a failover |
| P6 | held | 63 copies, at 5.0 MB/s (node) and 8.9 MB/s (rack) of a budget of 24 MB/s, while the bank went on |
| P7 | held | also in 4 starts with an empty directory by mistake |
| time, bad input, the documents' statements | held | |
| IDs, TLS | held | 67,337 IDs, 19 forbidden calls |
| package `client` | held | 36,041 requests, each answered once |
| liveness | held | 183 scenarios |
| controls | 21 of 21 caught | |

Of the 1,447 faults, counting the kills that end each run: 785 kills, 33 stops, 84 freezes, 162
partitions, 102 wipes, 76 old disks, 162 reboots, 3 member replacements, a recovery, a restore, a
hung and a full disk. Also 321 splits, merges, moves and transfers by hand.

The three trials below ran afterwards on f369e76, with a copy of the check. They are no part of its
verdict.

## Open: a stock client stalls after two cuts

On 78e4a67 the default `pd/client` got nothing from 31.1 s until the run ended at 50 s. All clients
had been cut off from 1 to 19 s, across a failover, and from the new leader alone from 31.7 to 34 s.
The leader served others from then on.

The cause is TCP's back-off, as a deliberate reproduction shows; the failed run kept no socket
state, but its errors have the same pattern. The first cut leaves the client's connection to the new
leader with unacknowledged data, next due for retransmission about 12 s after the cut ends.
Meanwhile the old leader restarts and serves the client for a moment, so the check takes it for
recovered. The client then turns to the new leader, on the stuck connection. If the second cut
swallows that retransmission, the next comes 26 s later. The client cancels its stream every 3 s,
but keeps the connection.

| trial | the stock client is served again |
|---|---|
| second cut aimed at the retransmission | by itself, on the same connection, 26.5 s after that cut ends: a stall of 29 s |
| no second cut | at the retransmission, 12 s after the first cut ends |
| aimed, and the leader's socket then reset by hand | at once, on a new connection |
| the two scenarios unchanged, 8 runs | no recurrence |
| the same, with gRPC keepalive in the client (10 s, 3 s), 2 runs | within 2 s of the first cut's end, not 12 |

The leader does nothing wrong: the requests never reach it, and its socket has nothing queued. It
could shorten such a stall by pinging, and closing connections that do not answer; that was not
tried. It could not rule the stall out, since a cut can lose the close as well. The dependable
remedy is keepalive in the client. The check can fail this way again.

## Open: a rival cluster after 5 s

A member was wiped, rebooted, started with only itself in `--peers`, and cut off from the others for
8 s. **After 5.1 s it founded a rival, and served until 0.15 s after the cut ended.** A new client
got 216 timestamps and 108 IDs from it. The record shows 212 duplicate timestamps, 12 out of order
and 56 IDs given twice. Clients that knew the cluster's ID got nothing from it. It ended at the
first call from a true member, and rejoined after another wipe. The recovery guide of that version
stated this limit.

## Kills during large copies

Copies over 256 KB now go through a table file. With 1 MB of real data in each range, under the bank
and raw load, 78 copies were interrupted with `kill -9`: 32 of the target, 16 of the source, 15 of
both and 15 of every node. Of those kills, 21 came in the middle of the stream, and 57 within 3 ms
of the file's completion or removal. In 13 cases Pebble had ingested the file, but it was still in
the directory `incoming`. Keys were overwritten and deleted after each kill, and while a lone target
was down. The new replica was then made leader, and all its raw keys were compared.

No acknowledged write was lost, no deleted key came back, and no file was left over; the record of
14,323 transfers and 95,626 raw operations is clean. Each range took writes again within 4 s, and
each move ended within 20 s. A kill loses no unsynced writes, so this says nothing of a power cut.

## Changes to the check

After the first round the disks moved to memory, since the shared disk had stalled for 10 s at a
time and two bad-input cases had missed their limit; a new cluster's first range was exempted from
"at least three voters"; and finding 2 was moved from P5 to the documents' statements. All three
were [reviewed](../replaced-tests.md). The first was less strict, so all rounds since a7337e1 were
on real disks again. On ea7bc98 two controls were missed, because the system itself exposed the
rollback they rest on; that scenario was mended. The control missed on 735dca0 repeated a route
answer that happened to be empty; it now picks one that holds a fault. No old scenario, limit, seed
or workload changed after that round.

## Not covered

Clock steps, lost unsynced writes, forged commands, peak load, and the bank's p99 during repair.
Deposed leaders' commands were tested only by freezing and cutting off real leaders. Balancing is
watched for 30 s of its minute. After the 18 s cut, stock clients get up to 40 s beyond the usual
15 s, so the check does not show that they recover in 15 s; they took about 12 s.
