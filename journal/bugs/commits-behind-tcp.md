# commits-behind-tcp: timestamps fell 7 s behind the clock, because a lossy link stalled every commit

**Status:** fixed.

**How it showed.** In the independent check's `storm`, 868 timestamps were over 5 s behind the clock. They were unique and in order.
One member was deaf, and the other follower lost 30% of its packets. The physical part stood still for 7 s, jumped by 2.2 s, and stood again until the network healed.

**Cause.** A message of over 1.2 kB went over TCP alone, and an entry with the roll is twice that. At such a loss TCP stalls for seconds, and every later ceiling waits behind that entry.
Heartbeats still arrived as datagrams, so the leader stayed, and counted on below its last ceiling.
The run's own log had been compacted, so this cause is inferred from the timestamps, and from staging the same fault.

**Fix.** An append that Raft has to repeat also goes as datagrams, in up to 64 pieces, six times over (`member/pieces.go`). `status` has the new warning `timestamps-behind`.

We timed puts of 3 kB beside a dead member, with 30% loss towards the other follower. Each build had four runs of 25 puts, at once on three shared cores.

| build | puts over 3 s, of 100 | slowest |
|---|---|---|
| before | 28 | over 10 s |
| with pieces | 0 | 0.43 s |

**Options that were only weighed.**

- Refusing timestamps that are 5 s late turns the lag into an outage, and breaks P8.
- Replacing a stalled connection makes the peer suspect a crash, and the new one loses as many packets.

**Wrong guesses.** The roll's horizon fitted the standstill, but its reserve needs every member. Puts of 1.5 kB with no storage nodes stalled for only 1.5 s.

**What is left.** If no majority can store anything, as when most disks hang, no ceiling can rise. Timestamps must then stop or fall behind, and they [fall behind](../ceiling.md).
An append of over 70 kB, or a network that blocks UDP, still depends on TCP. The warning covers these cases.

**Tests.** `TestALongEntryIsCommittedWhileTCPBetweenTheMembersStalls`, `TestARepeatedAppendCrossesALossyLinkInPieces` and `TestMutantsOfPieces`.
