# Torture: breaking real processes

**Summary.** The simulators run only the pure cores, so they cannot find bugs in sockets, Pebble,
the stock clients, or storage nodes that meet a real planner. `meridian-lab torture` runs real
processes, injects faults from a seed, and checks what the clients saw. Its first version passed for
hours and missed every bug of issues 11 and 12, while [the second](#the-second-version), which adds
changes of members, clones, careless commands and hostile peers, finds most of them.

[runs/torture.md](runs/torture.md) lists the runs. Every one shared its 32 cores with other work, at
load averages of 60 to 470, so none of them says anything about speed. The first version had only
crashes, pauses, network cuts and bad disks.

## How a fault gets in

| option | why not, or why |
|---|---|
| Use network namespaces, nftables, FUSE and a preloaded clock library. | They need root and extra packages, so `make test` could not use them. Go also reads clocks without libc. |
| Give each process an endpoint that injects faults. | That is a hook in shipped code, and a frozen process cannot answer it. |
| **Give the process a faulty `machine.Machine`, its interface to clocks, disk and network, and control that through a page of shared memory.** | Only the lab's hidden `faulty` command makes one. Clocks can be held still while the process is stopped, and a fault outlasts a restart. |

Only the last was built. ([Impaired networks](impaired-networks.md) later added namespaces.)

A network cut holds a connection's bytes and delivers them late, as TCP does. Dropping them would
hide the late answer, which is the dangerous one. A reboot clears the directory in memory that holds
the rollback markers, restarts the steady clock, and truncates whatever was appended to a file but
not synced. Storage nodes reach the members through a proxy, the *wiretap*, which delays, reorders,
duplicates and forges placement commands.

## What is checked

[The promises](../docs/promises.md) define P1 to P9.

- **P1** is checked at each answer, against the highest timestamp that any client had received when
  the request left. All clients share one lock, so no clocks are compared. A timestamp must also be
  within a minute of the true time, and an ID must be new.
- **P2 and P7** are checked by silence. In four scripted scenarios, the lab knows that some
  frontends have no right to answer. Any answer from them is a violation, even one that happens to
  be high enough.
- **P3** is attacked directly. The lab forges a split with a stale epoch or fence, at a special key,
  so it is a violation if a range is ever reported with that key as a bound. A request that follows
  a stale route must be refused.
- **P4** is checked by the bank's balances, by linearizable registers, and by no range ever
  reporting fewer than three voters.
- **Liveness.** Within a minute after the faults end, every member must be current, and every client
  of every frontend must be served. Every range must serve, and must list no replica on a lost disk.
  A process that exits is a violation too, unless its disk was made to fail.

P5 and P6 are not judged here. They need the true state of every node, which only `meridian-lab sim`
has.

## Can it fail?

`TestTortureCatchesMutants` edits one safeguard at a time out of the source. The resulting mutants
repeat timestamps, skip the quorum check, prefetch timestamps in a frontend, vote with an old disk,
serve requests without the epoch check, apply commands without it, apply commands without the fence,
and read a range without its quorum check. Each took 3 to 11 s to catch, the build included.

Two more mutants were tried against a minute of all faults mixed, and **both survived**:

- *Reading a range without its quorum check.* The registers have readers that stay with a deposed
  leader. But a read is stale only if a write lands elsewhere in the short time before that leader
  steps down. We scripted that as the fault `deposed-range-leader`, which caught the mutant at the
  first try. The ban check now refuses that read too, so the mutant meets `range-leader-apart`, in
  which the deposed leader still reaches the coordinator.
- *Storage nodes that never sync.* The design survives one node that loses writes, and that minute
  drew no power cut of all storage nodes. With `--faults blackout` the mutant was caught. A minute
  is too short to mean much.

## What it found

| seed | what | cause | regression test |
|---|---|---|---|
| 103 | a range had no leader for good after one lost disk | A node was dropped from a range before it applied that range's split, so it never got its replica of the new half. It could not vote there, and only leaders sent copies. | `TestRangeElectsALeaderThoughAVoterSkippedItsSplit` |
| 1896866012 | a storage node that was cut off took 15 s to stop | Closing each connection to a member waited 5 s, one after another (151f790). | none but torture |
| 303 | the same as seed 103, although a leader was elected | A leader whose replica had come from a copy lacked the log that a lagging voter needed. It would not send a copy until it had committed an entry, and that needed the lagging voter. | `TestLeaderMadeFromACopySuppliesTheVoterThatItNeeds` |

Seeds 103 and 303 both need a replica that has missed changes, and then the loss of another replica.
The faults `away-then-lost` and `stays-dead` now arrange that on purpose. No run of the first
version showed a wrong answer.

## A check that was itself wrong

Seeds 24 and 25 failed the check of the storage nodes' liveness. That check tries again and again
for a minute, and it reported only why its last try had failed, which was something transient. Our
first guess was a lost report. Counting the reasons showed otherwise: seed 42 failed after 61 tries,
of which no more than 2 had the same reason.

The check was wrong in two ways. It wanted every range to answer in one pass, while the lab went on
forging about seven changes a second. And its minute was more than the design promises, since the
budgets could shrink to 2.5 MB/s and one node could hold 192 MB.

The replacement (436d65f) keeps the minute and the single pass. It stops forging first, and runs
with budgets of eight times the default. In half the rounds it stops forging as soon as the faults
end, which is stricter, because a forged step can free a stuck range. Seed 103 failed within minutes
of the change, with the same reason in 1,832 of 1,832 tries. Seeds 24 and 25 then passed. But a seed
fixes only the faults, and not how the processes interleave, so a second cause in those two runs
cannot be ruled out.

## The second version

All of the above is the first version. It found no wrong answer in code that repeated timestamps and
lost writes, for three reasons. The set of members never changed, so no old disk listed other voters
than the true ones. There was never a second process with the same identity as another. And no fault
lasted 10 s, so we never saw what happens when a longer timer fires.

### Dimensions, not a list of bugs

One scripted scenario for each known bug would only have repeated the regression tests. Instead each
of these dimensions is drawn independently, and `reached` in the report counts each combination:

| dimension | values |
|---|---|
| how a node stops | a crash; SIGTERM |
| its disk | empty; an image of the running disk; of a clean stop; from any earlier time; from the middle of a change of members, a recovery or a restore |
| its machine's memory | kept; lost in a reboot; that of a machine which it left, and which has run on |
| whom it reaches on its return | everyone; nobody; one peer at a time; only a peer that is stale |
| a second process | while the original runs, hangs or has stopped; with its disk, an old one or none; at its address or another; each with its own peers |
| a command | run twice; on every machine at once; interrupted by SIGINT or SIGKILL; while a member restarts |
| how long | a few seconds; 16 s; 40 s; 70 s; and after any of those a leap of 3 h on one steady clock |

Each round ends with the members and addresses that the run began with, and borrows a spare machine
of each kind in between. The other option was to let the cluster change for good. But then every
client that is pinned to an address, the wiretap and each older fault would have had to follow those
changes. What matters to an old disk is that the membership has changed since, and that is so either
way.

A run cannot wait for timers of 10 minutes to 2 hours, so the steady clock leaps over them. That
reaches only timers which read the machine's clock, and not those that sleep.

### What else is checked

- **Write-once keys** are sent straight to a storage node and to its clone, and wait there while
  either is frozen. Each acknowledged key is read back, during the fault and after it. The bank
  cannot show this, because its client leaves a silent node, and so is seldom there when that node
  wakes.
- **Status (P9).** While faults are held, every member's overview is compared with a write and a
  read of every range, with what timestamp clients got, and with which processes run. A claim counts
  as false only if the same fact contradicts it at every look for 10 s, so a shorter lie passes. The
  fault `call-bluff` also kills everything that `status` says can be lost, and demands that service
  goes on.
- **No eviction:** a live storage node keeps its ID and its process, whatever a copy or an attacker
  does.
- **Routes** never go back, and **a backup's hold on the GC safe point** survives a wrong clock on
  the leader.
- **Hostile peers** (`internal/lab/faults/hostile`) make 15 attacks under a gateway's, a relay's or
  a storage node's certificate. Meanwhile every honest client must be served, no process may grow by
  512 MiB, and a new gateway's median wait must stay under 100 ms. In half the rounds the
  certificate is then revoked, and every process must drop it.

A *control* shows that a check can fail. `controls_test.go` has one for the checks of status,
memory, starvation, rights, needless commands, lost writes, evictions, routes and the safe point.
The check of a revocation has none.

### What it found in the fixes

| fault | what | cause |
|---|---|---|
| `false-handshake` | One certificate again made all three storage nodes set their disks aside, within 2 s. | The proof of an old disk is a count of writes that the victim signed. The attacker registered two nodes. It received such a count as the first, and showed it as the second, to which the victim had sent nothing, so it seemed to be a write that the victim had forgotten. |
| `old-member-alone`, `shrink-to-one` | `status` said that timestamps are refused, while the group served. | A member that was cut off believed the list of members on its own unverified disk. |
| `clone-member`, seeds 13 and 23 | The same false claim. | A member found an unverified copy at the leader's address, and took its word over that of a member which followed the original. |

### Wrong guesses

- **The check for starvation could not fail.** To excuse a busy machine, it compared the gateway's
  wait with another call to the same member. On a3ea655 those were 795 ms and 426 ms, since the
  attack slows both, and the run passed. It now compares with an echo within the lab's own process.
  With fair sharing edited out, that gives 725 ms against 0.6 ms.
- **The lab's simulated operator did not read its error messages.** It started a successor with the
  list of members that would hold after the replacement, and it moved a disk to an address that
  another node owned. Meridian refuses both and says what to do, so the runs stalled. The operator
  now does what the messages say.
- **The audit's probe key was not always in its range.** A split could end the first range before
  that key, and with seed 21 the audit of `status` took the refusal for an outage. The key is now
  two zero bytes after the range's start.
- **A hostile gateway wrote among the bank's keys,** which any gateway may do. It now keeps out of
  them.

## Payments must go on

One cut link and one wrong MTU each stopped every payment, and torture would have passed both, since a bank that pays nothing passes every audit.

| option | verdict |
|---|---|
| Demand some rate of commits. | Rejected on paper. It judges speed, so it fails on a crowded machine. |
| Demand one commit after each fault. | Rejected on paper. It misses a single stuck account. |
| **Count the tellers that pay.** | A teller repeats its transfer until that commits, so one stuck account soon stops several. |

After each round of the storage nodes, half of the 16 tellers must pay. During each fault in `ordinary.go`, all of them must, and so must a new gateway,
both before and after the fault is held. The limit is the usual minute. In a first run of all eight faults on three crowded cores, a check took 2 to 17 s.

Storage nodes reach the members through the wiretap, which no fault touches. So only `checks/networks` puts their heartbeats behind a wrong MTU.

## What it cannot show

- The faults stay within the assumptions. One storage node loses its disk at a time, and members
  that missed a recovery return one at a time. With two storage nodes gone for good some range here
  would lose its majority, so that is left to a regression test.
- The original members are never all replaced at once, so a client that knows only former members is
  not tried.
- A hostile storage node holds no replica, and a hostile relay gives no gateway a false timestamp.
  The [threat model](../docs/threat-model.md) promises nothing against those.
- Clients were never cut off, since one that still reaches a deposed leader is the harder case.
- A power cut loses appended bytes, but no unsynced rename or directory entry.
- Processes are killed often, so a slow leak inside one would not show in the peaks of memory and
  open files.
