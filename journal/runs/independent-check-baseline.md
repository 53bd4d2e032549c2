# Independent check of the baseline (3eba114)

This is the record of a check of that early commit, and is not kept up to date. That version could
prove its leadership by [a quorum check, the default, or by a lease alone](../quorum-check.md).

**The check found no violation of P1, P2 or P7, and no repeated ID. Two kinds of bad input got no
error.**

## Promises checked

- P1: timestamps are unique, and each is above all that were received before its request was sent.
- P2: there is no answer without a majority, and none from a deposed leader.
- P7: a member with an old or empty disk catches up before it votes, with and without a reboot. That
  includes the hard case, in which the only other member that has the latest writes is lost.
- No ID is given out twice, and timestamps are within 5 s of the true time after 100 failovers.
- The group recovers when all members restart, and when one member of a killed majority does.
- Stalls last under 1 s, a leader with a hung or full disk gives way, and bad input gets a clear
  error.

## Method

The check treated the system as a black box. It had groups of three and five members, each in the
default mode and with the lease alone. Each group ran 39 scripted scenarios, 100 failovers and four
minutes of random faults. There were stock clients, and clients that were pinned to each member.

Clients got 6,143,762 answers with timestamps, of which 1,229,481 went to stock clients, and 271,451
IDs. The faults were 1,483 kills, 142 clean stops, 189 freezes, 210 wiped disks, 204 old disks, 413
reboots and 589 partitions. Of those partitions, 202 cut both directions, 209 cut one direction, and
178 left a member that reached both sides.

In 92 periods no member had the right to answer, and none did. With the lease alone, a lease that
was still running was allowed 1 s. The checker caught five corruptions that were planted in its
record, and a disk that was rolled back together with its rollback marker.

It did not test steps of the clocks, stopped clocks, the loss of unsynced writes, TLS, or the peak
load.

## Broken promises

1. **Members that disagree about `--peers` got no error.** Kill m1 of three members, and restart it
   at its address with an empty directory and only itself in `--peers`. It founds and leads a second
   cluster. In 3 s nobody logged the disagreement.
2. **A client that never reads got no error.** Send requests for timestamps for 35 s, and only then
   read, and the stream carries on. Other clients waited at most 76 ms meanwhile.

## Liveness

Every group recovered. Timestamps ran at most 3.0 s ahead. A leader gave way 0.6 s after its disk
hung, and 0.9 s after it filled.

| the leader is | stall at a surviving member, ms | the same with the lease alone, ms | stall of a stock client, ms | the same with the lease alone, ms |
|---|---|---|---|---|
| killed | 61 | 252 | 523 | 514 |
| stopped | 40 | 234 | 517 | 756 |
| frozen | 152 | 359 | 4,018 | 4,011 |

Each is the worst stall, from single samples of a client in a closed loop in each group. The stock
client's own timers account for its 4 s, as the documents say.

- SIGTERM of the leader failed a stock client's request in all four groups, although a handover
  should cost only a few round trips.
- Cutting the leader's links in one direction stalled clients of the survivors for up to 0.84 s, and
  for 1.16 s with the lease alone.
- Killing leaders one right after another stalled the stock client for up to 4.6 s.

## Unclear errors

- Messages recommended `meridian recover`, `member add` and `status`, which did not exist yet.
- "It is stopping, or its disk is slow" should say which.
- Cluster IDs were printed in hexadecimal at the start, and in decimal elsewhere.
