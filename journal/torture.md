# Torture: breaking real processes

**Problem.** The simulators run the cores. What they leave out is where the rest of the bugs live: sockets, Pebble, the
stock clients, and storage nodes that meet a real planner. `meridian torture` runs all of that as processes, injects
faults from a seed, and checks what clients saw. Every run here shared its 32 cores with other work, at load averages
of 60 to 470. So none of them says anything about speed.

## How a fault gets in

| option | why not, or why |
|---|---|
| namespaces, nftables, FUSE, a preloaded clock | Need root and packages, so `make test` could not use them. Go reads clocks without libc. |
| a fault endpoint in each process | A hook in shipped code, and a frozen process cannot answer it. |
| **a lying `machine.Machine` on a shared page** | Only the hidden `faulty` command makes one. Clocks can be held still while the process is stopped, and a fault outlasts a restart. |

Only the last was built. A cut holds a connection's bytes and delivers them late, as TCP does; dropping them would hide
the late answer, which is the dangerous one. A reboot drops the boot memory, restarts the steady clock, and truncates what
was appended but not synced. Storage nodes reach the members through a wiretap, which holds, shuffles, doubles and forges commands.

## What is checked

- **P1** at each answer, against the highest timestamp that any client had received when the request left. All clients
  share one lock, so no clocks are compared. A timestamp must also be within a minute of the true time, and an ID new.
- **P2 and P7** by silence. In four set pieces the lab knows that some doors have no right to answer, and any answer is a
  violation, even one that happens to be high enough.
- **P3** head on: a split with a stale epoch or fence names a key that betrays it if it is ever reported, and a request with
  a stale route must be refused. **P4** by the bank, the registers, and no report with fewer than three voters.
- **Liveness**: within a minute of the mending, every member is current, every client of every door is served, and every
  range serves and counts on no lost disk. A process that exits without a sick disk is a violation too.

P5 and P6 are not judged here: they need the truth that only `meridian sim` has.

## Can it fail?

`TestTortureCatchesMutants` edits one safeguard out of the source for each of: timestamps repeat, witnesses skipped, a door
that prefetches, an old disk that votes, requests without the epoch check, commands without it, commands without the
fence, and range reads without witnesses. Each took 3 to 11 s to catch, the build included.

Two more mutants were tried against a minute of the full mix, and **both survived**:

- *Range reads without witnesses.* The registers have readers that stay with a deposed leader, but a write has to land
  elsewhere in the short time before it steps down. That became the set piece `deposed-range-leader`, which catches it at the first try.
- *Storage nodes that never sync.* One node that loses writes is a fault that the design survives, and that minute drew no
  blackout of the storage nodes. With `--faults blackout` it was caught. A minute is too short to mean much.

## What it found

| seed | what | cause | regression test |
|---|---|---|---|
| 103 | a range had no leader for good after one lost disk | A voter that was dropped from a range before applying its split never got the new piece, so it could not vote, and only leaders sent copies. | `TestRangeElectsALeaderThoughAVoterSkippedItsSplit` |
| 1896866012 | a storage node that was cut off took 15 s to stop | Closing each connection to a member waited 5 s, one after another (151f790). | none but torture |
| 303 | as 103, with a leader elected | A leader made from a copy lacked the log that a lagging voter needed, and would not copy until it had committed, which took that voter. | `TestLeaderMadeFromACopySuppliesTheVoterThatItNeeds` |

Seeds 103 and 303 both take a replica that has missed changes, and then the loss of another. `away-then-lost` and `stays-dead` now arrange
that on purpose. No run has shown a wrong answer.

## A check that was itself wrong

Seeds 24 and 25 failed the storage nodes' liveness, and reported only their last complaint, a passing one. The first guess
was a lost report. Counting the complaints showed otherwise: seed 42 failed with 61 tries, of which no more than 2 had the
same one. The check wanted every range to answer in one pass while the lab went on forging about seven changes a second.
Its minute was also more than the design promises, since budgets may shrink to 2.5 MB/s and one node could hold 192 MB.

The replacement (436d65f) keeps the minute and the single pass. It stops forging first, and runs with budgets eight times
the default. In half the rounds it stops at once, which is stricter, since a forged step can free a stuck range. Seed 103
failed within minutes of the change, with one complaint in 1,832 of 1,832 tries. Seeds 24 and 25 then passed, but a seed
fixes the faults and not the interleaving, so a second cause in those two runs cannot be ruled out.

## Runs

The baseline, 3eba114, had only members: the stock client, and a `Tso` and an `AllocID` client pinned to each.

| commit | seed | cluster | minutes | faults | operations | violations |
|---|---|---|---|---|---|---|
| 3eba114 | 2 | 3 members | 10 | 287 | 873,688 | 0 |
| 3eba114 | 3 | 5 members | 10 | 268 | 1,447,781 | 0 |
| 3eba114 | 4 | 3 members, TLS | 10 | 280 | 853,028 | 0 |
| 3eba114 | 5 | 3 members, race detector | 10 | 268 | 748,591 | 0 |

Later runs add our client and storage nodes. Below are all that were meant to last ten minutes and were not stopped by
hand, and every failure. About 25 shorter runs, many with only some of the faults, passed.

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

Seed 500 had 46,578 bank commits and 142,660 register operations, across 602 splits, 595 merges, 5,350 changes of replicas
and 2,237 of range leaders. The peaks of its twelve parts were 146 to 223 MB, 0.3 MB of disk and 115 open files at most for
a member, and 87 to 97 MB, 56 MB of disk and 47 files for a storage node.

The race detector has reported nothing in our code. It did once (seed 400) in `client-go`'s cache of stores, which the
bank runs inside the torture process. That makes the process exit with 66, whatever the report says.

## What it cannot show

Torture missed faults that [a review](replaced-tests.md) then found by reading, among them an old disk that was trusted after
a minute without its peers: no round keeps a node away for that long. It takes one storage node's disk at a time, and waits
for the repair to end before it takes another.


Clients are never cut off, since one that still reaches a deposed leader is the harder case. A power cut loses appended
bytes, but no unsynced rename or directory entry. The wiretap cannot listen in on TLS, so `--tls` needs `--stores 0`.
Members are not added or removed. Processes are killed every few seconds, so a slow leak inside one would not show in the
table of memory and open files, though one on disk would.

## An hour under the race detector

Seed 558627875 at f369e76, with 3 members, a relay and 4 storage nodes on 8 cores: 1,515 faults, 12,370,267 operations, and no violation.
No node had a race. The torture process itself reported one, the same as seed 400's: both sides are in `client-go`'s cache of stores.
The peaks of its twelve five-minute parts showed no trend (memory includes the detector's own):

| | memory, MB | disk, MB | open files |
|---|---|---|---|
| member | 616 to 761 | 0.1 to 0.2 | 73 to 76 |
| relay | 363 to 555 | 0 | 31 |
| storage node | 436 to 633 | 46 to 56 | 40 to 45 |

An earlier hour, seed 401 at c160bf7, had 1,416 faults and no violation or race.
