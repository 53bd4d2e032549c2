# The independent check of 0.3.0

A model that had written none of the product ran `make check`, and taught it this release's protocols. [`check/PROMISES.md`](../../check/PROMISES.md) lists the 159 promises, of which 17 are new.
All labels and judgements here are model-labelled. Each scenario played its steps once, on seed 1, with real processes and disks.

## The first run

It ran on c1cb48f9, and as time went on, on bfb15b0e and a1b41092. Up to eight scenarios shared six cores, where each is meant to have two, and other work ran there at times. So it says little about stated times.
There were 189 plays of 175 scenarios, with 2,892 faults. They recorded 9.1 million calls for timestamps, 433,000 IDs, 3.8 million routes, 1.25 million writes, 42,700 transfers and 25,200 audits.
**It found no bug in the product that gives a wrong answer or loses data.** Seventeen plays had findings:

| scenario | finding | cause |
|---|---|---|
| `bad-backups`, `stolen-store`, `power-cut-zone`, `forked-log` | A step was refused. | Each went against the documents, and [was replaced](../replaced-tests.md#the-independent-check-for-030). All four then passed. |
| `contention` | No payment for 8.2 s | The cores were starved. A replay with two cores passed. |
| `lost-cluster`, `bad-entries` | A range took no write for 5.3 s, and for 4.1 s. | Probably the same. |
| `sites-rules`, `sites-leaders` | Writes paused for 5 to 7 s beside a frozen zone, or at its return. | It is a known issue. In the first, each write took 1.4 s before the fault. |
| `sites-lists`, `sites-together` | Five members kept changing their leader, or had none, for over a minute. | They shared about one core with eight or more other processes. See below. |
| `saved-routes` | Two etcd keys went back. | The new scenario was wrong: it ran `recover` from a member that had been cut off, which loses such changes. That step is gone. |
| `tickets`, `keepers`, `keepers-restore`, `sites-lists`, `saved-routes` | A step was stuck or late. | The first drafts of these new scenarios were wrong. |

**Starved members are no worse than in 0.2.0.** With all of `sites-leaders` on one core for 150 s, a member saw 53, 55 and 63 changes of leader at 34cd99f6, and 54, 62 and 77 at a1b41092. Neither cluster became healthy.

**A hazard in the check itself.** A draft of `saved-routes` cut the power of a member whose disk had been wiped, and so lay on the host's file system. The check then asked the kernel to shut that down, which it refused.
Every fault that freezes or shuts down a file system now makes sure that it is the scenario's own.

## The new scenarios

| scenario | what it does | a build that it must catch | caught by |
|---|---|---|---|
| `sites-lists`, `sites-lists-five` | A zone loses power. At the first vote or win in a list, so do other nodes, and their unsynced writes are dropped. A bank of 160 resting ranges must be served while the zone stays off. | A vote in a list is not synced. | `P4/votes`, 36 times |
| `tickets` | Gateways start from old, copied, shared and damaged directories, and without TCP. A NAT changes their ports. A certificate is revoked. | Sessions outlast a revocation. | `security/rights`, twice |
| `saved-routes` | Those gateways start beside splits, merges and moves, and all servers lose power. | A saved block of routes is used unchecked. | `P3/epochs`, 100 times |
| `agents` | A client that checks nothing uses two agents, while they and the leader fail. | A stale route is not looked up again. | `P3/epochs` and `P2/silence` |
| `stranded-nodes` | All members are replaced while one node is frozen and another cut off. | The addresses that other nodes name are ignored. | `live/stuck` |
| `keepers`, `keepers-restore` | Keepers stay away and lose their disks. A backup is restored twice, with clocks that are an hour slow. | None was tried. | |
| `known-change` | A member is put back behind a change that the keepers know of. | None was tried. | |
| `sites-together` | Five members, seven nodes in uneven zones, TLS, a relay, agents and garbage collection. Each zone in turn is lost amid 150,000 timestamps a second, and stays away until garbage has been collected. | None was tried, so nothing shows that `P1/flood` can fail. | |

**The first of those builds passed twice.** Other writes synced its votes within milliseconds, so one round now keeps the clients away until the cut. And the judge dated a win by the term's last winner, and so missed a vote that was cast again.
Plays before that fix say less about forgotten votes.

The flood's median wait was 10 to 38 ms on two cores. That is near the limit of those cores, and far below the members' limit on their own machines.
Torture has not been taught agents, state directories or power cuts amid a list. The servers' datagrams were not replayed.

## The last run, on 55e25d6f

That commit has the release's code, but for one line of the client, which was [taken back afterwards](#after-the-last-change). Fourteen scenarios at a time ran on seed 2, on 20 cores that were saturated throughout. In 17 minutes, 98 of the 182 were started, and 92 passed.
They had 1,783 faults, and recorded 5.9 million calls for timestamps, 272,000 IDs, 2.5 million routes, 822,000 writes, 27,500 transfers and 15,900 audits. The judges caught all 4,573 planted errors.
**No answer was wrong, and no write was lost.** These six did not pass:

| scenario | finding | afterwards |
|---|---|---|
| `sites-leaders` | Writes paused for 7.3 s beside a frozen zone. At its return, **timestamps stalled for 6.2 s,** and transactions for 8.2 s. A member saw 52 changes of leader. | It passed once cores were free, with 9 changes. So it failed in both crowded plays. |
| `sites-lists`, `sites-lists-five` | `range spread` kept failing for 75 s, before any vote was attacked. In the first, a member saw 61 changes of leader. | The first passed a replay, with 45 faults and 166 elections in lists beside a lost zone. The second was not played again. |
| `reboots` | Service resumed after 2.3 s, where 2 s are allowed. | It was not played again. |
| `sites-together`, `many-ranges` | The limit of 10 minutes ended them, so their records were not judged. | The first had passed in the first run. The second met that limit there too, after its last step, so it has no verdict for this release. |

A replay that passes does not undo a finding. Starved cores are the likely cause of each, but only the comparison with 0.2.0 above and the replays bear on that.

| verdict | count | promises |
|---|---|---|
| Held | 109 | 1 to 14, 16 to 24, 26 to 28, 30, 31, 33, 34, 41 to 48, 50 to 52, 54, 56, 57, 60 to 62, 64, 65, 67 to 77, 79, 80, 83, 85, 87, 94, 96 to 103, 105, 106, 112 to 122, 124 to 132, 134 to 136, 145 to 153, 159 |
| Held in the replay | 1 | 143 |
| Broken, by late or stuck service | 5 | 15 and 144 (`sites-lists`, `sites-lists-five`), 32 and 49 (`reboots`), 123 (`sites-leaders`) |
| Not checked here, and held in the first run | 33 | 25, 29, 35 to 40, 53, 55, 58, 59, 63, 66, 78, 81, 82, 84, 86, 88 to 93, 95, 104, 107 to 110, 133, 154 |
| Not checked, since no scenario has them | 11 | 111, 137 to 142, 155 to 158 |

Of those that held, 43 did so with only some of their scenarios played to the end. Of the first run's late scenarios, `contention`, `lost-cluster`, `bad-entries` and `sites-rules` passed here.
Between them, the two runs judged every scenario but `many-ranges`.

## After the last change

The model that made that change ran eight scenarios on the release's code, 48f50241, on seed 3 and 32 free cores: `tickets`, `agents`, `saved-routes`, `keepers`, `stolen-relay`, `contention`, `reboots` and `sites-leaders`.
They had 138 faults and no finding, and 31 promises held. The last two had been late on saturated cores.
