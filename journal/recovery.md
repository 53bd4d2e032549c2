# Recovery, restore, and changing members

**Summary.** When a majority of the members is lost, PD asks the operator for an ID that is high
enough, and trusts one wall clock for the time (tikv/pd 2576). `meridian recover` and
`meridian restore` instead work out both from the survivors, the storage nodes' disks and the
clocks, and start a new generation that fences the old group out. In one run under load they took
0.9 s and 0.06 s, and no timestamp or transaction was wrong.

> **Partly replaced.** This is the first design. [Rejoining](rejoining.md) replaced how members
> prove their disks and how a generation begins, after two recoveries at once had both served.
> [Invented timestamps](invented-timestamps.md) limits what a storage node's answer may claim. [The
> recovery guide](../docs/recovery.md) has today's procedure.

`recover` rebuilds the group from a member that survives, and `restore` rebuilds it from a backup. A
*generation* is a number that each of them raises, and that ranks above the Raft term.

## What was chosen, and against what

These were weighed on paper. Only the chosen ones were built.

**`recover` acts on a running member, and `restore` on stopped ones.** A survivor is still running,
and its steady clock has kept the group's time, which is better evidence than any wall clock. A
restore into running members would need an empty group first. That group would meanwhile be a new
cluster, and would hand out timestamps.

**`recover` starts with one voter, and `restore` with all of them.** If the other members become
learners, a recovery needs no new protocol. Admission and promotion already exist, the old `--peers`
stay valid, and the leader keeps calling the lost members, which tells them that their generation
has ended.

Doing the same for `restore` looked simpler, and was wrong. People who know etcd run a restore on
*every* member, which would make three leaders of three generations. So a restored log is treated
like the first log of a new cluster, and the members settle on one such log before any of them
serves.

**The generation and the IDs are derived from the time.** With "the highest known + 1", two restores
of one backup would choose the same numbers whenever no storage node remembers the first. The price
is that IDs have eight to twelve digits.

**The group's clock starts ten seconds below the new ceiling, and never further below.** Suppose
that it stayed at the wall clock while the ceiling was an hour ahead. The physical part of
timestamps would then stand still for an hour, and no lock would expire.

**Storage nodes answer from their disks.** Each node's heartbeat reports the highest timestamp that
it has stored. But the leader keeps that only in memory, so it is gone exactly when it is needed.
And a node that has restarted has no state in memory until it has joined a coordinator. The
heartbeat's figure is now a check afterwards: `status` warns if it is above the ceiling.

## What this work found

| bug | how it showed | fix |
|---|---|---|
| **A breach of P1 and P2.** A member is removed while it is cut off, and keeps running. Its name is then added again at another address. The old process's frontend counts its own reply as that of the new member, and so completes a majority for a deposed leader. | By reading, and then in the simulator with seed 0. Our first scenario passed, because the leader found news of its successor in its queue when it was unfrozen. | A name is never given to a second address. |
| A member that heard of a newer generation only exited. If it was restarted out of the others' reach, it would vote again. | By reading. | It marks its log as lost, and passes the news on. |
| A restored disk would have counted as intact. With one stale survivor and one empty member, the group would then go back to the stale log. | We foresaw it, and a mutant shows it. | A log of another generation counts as lost. |
| A relay that could reach both the old group and the new one took timestamps from either. | With the check removed, the test's client gets `ErrWentBack`. | Frontends remember the highest generation that they have seen. |
| Stock clients were stranded when all members were replaced within a minute. Every member is a frontend, so their stream never ended, and they never asked for the list of members again. | The test hung in four runs, and passed in others. | Streams end, without an error, at each change of members. Then 8 runs of 8 passed. |
| Our client ignored a first roster that named no leader, and never tried a member that it had last seen down. | It was a wrong guess at the cause of the hang above, but a unit test showed that the bug was real. | When it has no frontend left, it tries every member. |
| Members that were started empty by mistake made every storage node exit, just when a restore needs those nodes. | In a test on real processes. | A node that has joined a cluster ignores other clusters. |

The first form of the test for PD's issue 2576 set the old group's clocks an hour ahead. It then
failed the check that timestamps are near the true time, which was the test's own doing. It now
keeps that check, and sets the backup's and the cluster's clocks an hour *behind* instead. If the
storage nodes' timestamps are left out of the new starting time, the test's client is never served
again.

The first simulated storm of changes of membership reported many members that stopped. The storm
itself was at fault. It had started members with `--peers` that listed additions which were never
committed, or had added members back while they were being told to stop. With that mended, 3,000
seeds passed, with as few as two voters, and with old and empty disks. They found nothing against
the [barrier](rejoining.md#forgotten-votes-three-designs) that `rejoin.go` then had.

## Measured

This is one run of 45 s, on a shared machine with a load average near 170. It had three members,
three storage nodes, the bank, and 20,000 timestamps a second from 50 gateways. Two members were
killed, and the group was recovered. Later all three were killed, and a backup from the start of the
run was restored.

| what was measured | result |
|---|---|
| time for `recover`, with its two surveys of the members and nodes | 0.9 s |
| time for `restore` | 0.06 s |
| timestamps answered | 900,330, with no error and no violation |
| longest stall | 2.0 s, of which 1 s passed before `recover` was run |
| the bank | 8,230 commits, 7 failed transactions and 63 snapshots, with no violation |

## What was still open

An old majority that nobody can reach keeps serving. Gateways did not know the generation, so one
that could reach both groups was protected only by its own check that time does not go back
(`ErrWentBack`). A group's only voter believes its own wall clock if it restarts, or if it stays
alone for five minutes. Since 0.1.1 that is so only if it hears no learner
([lone-voter-clock](bugs/lone-voter-clock.md)).
