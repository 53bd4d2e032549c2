# Runs of torture

[Torture](../torture.md) says how these runs inject faults, and what they check. All ran on a shared
machine, so they say nothing about speed.

## Runs of the first version

The baseline, 3eba114, had only members. Its clients were the stock client, and one client for
timestamps and one for IDs that were pinned to each member.

| commit | seed | cluster | minutes | faults | operations | violations |
|---|---|---|---|---|---|---|
| 3eba114 | 2 | 3 members | 10 | 287 | 873,688 | 0 |
| 3eba114 | 3 | 5 members | 10 | 268 | 1,447,781 | 0 |
| 3eba114 | 4 | 3 members, TLS | 10 | 280 | 853,028 | 0 |
| 3eba114 | 5 | 3 members, race detector | 10 | 268 | 748,591 | 0 |

Later runs add our client and storage nodes. The table has all runs that were meant to last ten
minutes and were not stopped by hand, and every failure. About 25 shorter runs, many with only some
of the faults, passed.

| commit | seed | members, relays, storage nodes | minutes | faults | operations | violations |
|---|---|---|---|---|---|---|
| 5346b4a | 20 | 3, 0, 6 | 10 | 323 | 1,887,745 | 0 |
| 5346b4a | 24 | 5, 0, 3 | 9 | 241 | 2,565,339 | 1, the wrong check |
| 5346b4a | 25 | 3, 0, 6, race detector | 7 | 92 | 650,776 | 1, the wrong check |
| 3368d01 | 42 | 3, 0, 6, race detector, only `replay` | 2 | 4 | 234,187 | 1, the wrong check |
| e22e91b | 300 | 3, 1, 4, race detector | 10 | 178 | 1,414,989 | 0 |
| 436d65f | 103 | 5, 2, 4 | 3 | 72 | 1,428,468 | **1, a range lost** |
| 436d65f | 24 | 5, 0, 3 | 10 | 320 | 3,096,255 | 0 |
| 436d65f | 25 | 3, 0, 6, race detector | 10 | 226 | 1,188,106 | 0 |
| 7f380eb | 303 | 3, 1, 4, race detector | 5 | 89 | 749,086 | **1, a range lost** |
| c160bf7 | 500 | 3, 2, 6 (the default) | 10 | 283 | 3,010,849 | 0 |
| c5c5678 | 501 | 5, 2, 6 | 10 | 268 | 3,912,009 | 0 |

"The wrong check" is [a check of liveness that was itself
wrong](../torture.md#a-check-that-was-itself-wrong).

Seed 500 had 46,578 commits of the bank and 142,660 operations on registers. Meanwhile there were
602 splits, 595 merges, 5,350 changes of replicas and 2,237 changes of range leaders. The run is
measured in twelve parts. A member's peak memory in a part was 146 to 223 MB, with at most 0.3 MB of
disk and 115 open files. A storage node's was 87 to 97 MB, with at most 56 MB of disk and 47 open
files.

The race detector has reported nothing in our code. It did once, with seed 400, report a race in
`client-go`'s cache of stores, which the bank runs inside the torture process. That makes the
process exit with status 66, whatever the report says.

## An hour under the race detector

Seed 558627875 at f369e76, with 3 members, a relay and 4 storage nodes on 8 cores: 1,515 faults,
12,370,267 operations, and no violation. No node had a race. The torture process itself reported
one, the same as seed 400's: both sides are in `client-go`'s cache of stores. The peaks of its
twelve five-minute parts showed no trend (memory includes the detector's own):

| | memory, MB | disk, MB | open files |
|---|---|---|---|
| member | 616 to 761 | 0.1 to 0.2 | 73 to 76 |
| relay | 363 to 555 | 0 | 31 |
| storage node | 436 to 633 | 46 to 56 | 40 to 45 |

An earlier hour, seed 401 at c160bf7, had 1,416 faults and no violation or race.

## What the second version finds on a3ea655

Each run named only a few faults. The time is that of the whole run, with its last checks. A case
such as 11.1 is the first numbered case of issue 11.

| case | fault | what it showed | seconds |
|---|---|---|---|
| 11.1 | `old-member-alone` | a second cluster | 21 |
| 11.2 | `recover` | 126,653 violations, nearly all of P1 | 224 |
| 11.4 | `old-member-meets-stale` | P7, after a move back | 21 |
| 11.6 | `clone-hung-store`, `move-store` | acknowledged writes lost | 123 |
| 11.8 | `clone-live-store` | the original evicted | 36 |
| 11.9 | `all-disks-full` | routes went back | 21 |
| 11.10 | `safe-point-hold` | the hold was passed | 11 |
| 11.10 | `clock-leap` | timestamps 3 h ahead | 23 |
| 11.13 | `stores-apart` | "all keys are served" | 22 |
| 11.13 | `stores-down` | "can lose any rack" | 80 |
| 11.13 | `stores-unheard` | served ranges called unreadable | 63 |
| 12.1 | `false-handshake` | storage nodes evicted | 27 |
| 12.1 | `false-messages` | ranges stopped, while status said that they served | 28 |
| 12.2 | `false-report` | the true routes were gone, while status claimed safety | 27 |
| 12.5 | `hoarding-gateway` | a member went from 120 MB to 673 MB | 10 |
| 12.6 | `invented-timestamp` | a recovered group 10 minutes ahead | 43 |
| 12, reboots | `member-reboot-while-down` | no timestamp for a minute | 82 |
| 12, reboots | `store-reboot-while-down` | a range unreadable for a minute | 90 |
| 12, `--peers` | `add-member` | a member that had been down exited | 169 |
| not listed | `clone-member` | a panic in Raft | 151 |
| 11.3 | `recover`, then an image from just after it | timestamps went back, and IDs repeated | 52 |
| 12.3 | `giant-write` | two storage nodes went from 73 MB to over 600 MB | 38 |

The last two rows had the audit of `status` switched off, so that it could not end the run first.
For case 12.4, see [the first wrong guess](../torture.md#wrong-guesses).

**It did not find case 11.7:** `old-store-meets-stale` passed 21 rounds, though it is built to reach
that case. The storage node's simulator does find it. No run was aimed at 11.5, and nothing here
looks for 11.11 or 11.12.

## Runs of the second version

These drew from all faults that suit their cluster. Each ran on the code of its day, while [the
fixes](../torture.md#what-it-found-in-the-fixes) were being made. The violations that are not in
bold were [errors of the lab](../torture.md#wrong-guesses).

| seed | members | storage nodes | TLS | seconds | faults | operations | violations |
|---|---|---|---|---|---|---|---|
| 11 | 3 | 6 | yes | 663 | 40 | 1,035,097 | 0 |
| 12 | 5 | 4 | yes | 616 | 48 | 1,733,746 | 0 |
| 13 | 3 | 3 | yes | 443 | 7 | 580,614 | 1, the operator that did not read |
| 13 | 3 | 3 | yes | 557 | 29 | 630,859 | **1, the copy at the leader's address** |
| 21 | 3 | 4 | yes | 91 | 2 | 83,595 | 1, the probe key |
| 21 | 3 | 4 | yes | 765 | 46 | 1,212,020 | 0 |
| 22 | 5 | 0 | yes | 733 | 39 | 1,215,306 | 0 |
| 23 | 3 | 5 | no | 550 | 45 | 557,417 | **1, the copy at the leader's address** |

After that last fix, seeds 13 and 23 were stopped by hand before they had reached the round that
failed. Fourteen rounds of `clone-member` alone passed. Ten minutes draw only about half of the 67
faults; `--once` with a long `--duration` draws them all.
