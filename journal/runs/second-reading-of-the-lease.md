# A second reading of the timestamp lease

A model that wrote none of [the lease](../timestamp-lease.md) tried to get a wrong answer from it, on four cores of a crowded machine.

## What failed

| scene | where | outcome |
|---|---|---|
| A voter is put back with its memory, beside a member that was cut off for under a second | simulator, both levels | [Lower timestamps](../bugs/put-back-voter.md) |
| The leader is put back, and a follower's hung disk keeps it in an old era | simulator, level 2 | [Lower timestamps](../bugs/put-back-voter.md) |
| A follower is put back to before its last restart | simulator | [A panic](../bugs/put-back-earlier-process.md) |
| Finalizing soon after 0.1.1, with a gateway that reaches only a relay | real processes, TLS | [No timestamps for minutes](../bugs/finalized-behind-a-relay.md) |
| One follower of three members restarts, and the other's disk takes 20 ms | real processes | Time jumped by 2.8 s. The proposer now waits longer for final bounds. |

After the first fixes, the simulator put a random member back by 2 to 4 s, amid random cuts, freezes, handovers and restarts. In 1 seed of 250 a deposed leader's term was confirmed,
by a voter that was put back to an earlier process. With "leadership: doubt a voter that restarts on an older log", that seed held. But 2 seeds of 750 showed [another fault](../bugs/put-back-successors-clock.md).

## What held on real processes

Each frontend had its own gateway, and each member was asked for IDs and for the confirmed fence. No timestamp or ID repeated, and no timestamp or fence went back.
A hiccup is a freeze, with or without the clocks, or a cut in one or both directions, for up to 120 ms. Disks took up to 40 ms. These runs were before the fixes.

| scene, with three and with five members | TLS | rounds | answers checked |
|---|---|---|---|
| A follower is killed, stopped, rebooted or wiped during a takeover, with gateways of 0.1.1 too | no | 121 | 122,100 |
| A member is removed and added again amid hiccups | with and without | 26 | 174,439 |
| Members of 0.1.1 are upgraded and finalized amid hiccups, with its relay and gateways | no | 2 | 23,060 |

| fault | most that a timestamp was ahead, in ms | new terms of Raft |
|---|---|---|
| The leader freezes for 50 ms, 6 times | 196 | 0 |
| The leader is killed | 195 | 1 each |
| A follower of three members restarts, 3 times | 196 | 0 |
| Three members freeze in turn for 40 ms, 200 times | 185 | 0 |
| The same with five | 213 | 1 |

So a move of the lease alone leaves Raft's term, which is the storage nodes' fence. The package `takeover` keeps the first and the third scene. After the fixes, both held under TLS too.

## What was not tried

No storage node ran, so routes and commands were checked only through the fence and the IDs. The horizon, `range recover`, backups and restores were only read.
No real process was put back with its memory, and no lying relay was run.
