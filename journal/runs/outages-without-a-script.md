# Outages that had no script

A model tried to repeat some outages that earlier runs had only seen. It had four shared cores of a crowded machine, and about twenty minutes for real processes.
No answer was wrong. "Before" is the code of shortly before the fix, and not 92fad4cc.

| id | what had been seen | state | evidence |
|---|---|---|---|
| KB19 | A transfer lost every conflict for a minute. | fixed earlier | By [turns](../turns.md), which has runs with and without them. They were not repeated here. |
| KT12 | The test of payments in 2+2+1 had been made gentler. | fixed earlier | `TestPaymentsGoOnThroughTheLossOfAZone/2+2+1` [has its first form again](../replaced-tests.md#payments-beside-a-far-zone). It was not run here. |
| KB20 | Writes stopped for 5 to 15 s in `sites-leaders`, `sites-cut-off` and `hung-disks`. | open, with one possible cause fixed | [earlier-pause-hides-lost-zone](../bugs/earlier-pause-hides-lost-zone.md) cost 12.3 s before its fix, and 1.9 s after. The first two scenarios passed before the fix, once each with the seed 1888030991, so nothing proves that it was their cause. Their longest gaps were 4.5 and 4.3 s, where 5 s are allowed. `hung-disks` was not tried. |
| KB17 | At full size, transfers paused for 8 to 56 s when a zone went or returned. | open | With nine nodes and about 45 ranges in 2+2+1, a first loss cost 1.2 to 1.4 s, and nine returns at most 1.2 s each. Later losses met the bug above. Thousands of ranges were not tried. |
| KB15 | A fleet needs 10 to 20 s after two members return. | open | See below. |
| KB14 | Timestamps stayed collapsed after a frozen zone's return. | open | Not tried. |
| KB16 | Lookups waited for minutes, and a handover left 10.8 s without routes. | open | Not tried. |
| KB21 | Starved members stalled timestamps for 70 and 108 s. | open | Not tried. |
| KB23 | At 4 million ranges, routes lag a dead zone by over a minute. | open | Not tried. |
| KB24 | About 35 transactions of `client-go` hung for over 130 s. | open | Not tried. |

In the two longest pauses of one run with nine nodes, 4.0 and 5.6 s, a probe on the same cores woke at most 7 ms late. So those were not starvation.

## A fleet's return

The scene was that of [fleet-keeps-timestamps-down](../bugs/fleet-keeps-timestamps-down.md). Times count from the start of the two members.

| gateways | first leader, s | the backlog is answered, s | requests answered within 1 s, in the first 10 s |
|---|---|---|---|
| 900 | 1.4 | within 3 | 58% |
| 900 | 3.5 | within 5 | 11% |
| 510 | 1.9 | within 4 | 53% |
| 900 | 0.7 | within 3 | 38% |

So no backoff held the first timestamps up for over 5 s. But service was then uneven for 10 to 15 s, with waits of up to 8 s.
The cores were full and the generators themselves were starved, so **these runs cannot say how long that lasts on separate machines.**

In the last run the relays took 3,700 connections in those seconds, and handshakes were a third of the gateways' processor time.
Seven tenths of that was for sessions, and the rest for `awaitHints`. That run was starved before the fault too. These causes are from reading, and no remedy was tried:

- `relayGrace`, in `client/revoked/tunnel.go`, runs on through an outage, and is only 7 to 14 s for 900 gateways. Each then opens a second connection to every relay that it uses,
  just as the members return. The grace cannot simply stop in a stall, since a gateway whose list of revocations has lapsed is stalled too, and needs the relays.
- `sessions.widen` gave every gateway a session with every relay in the outage: about 8,100 sessions for 6,400. The surplus is closed afterwards, and any new stall of 0.2 s opens it again.
- `dialGap` allows 1,250 handshakes a second at each member, whatever its link. That is more packets than the scene's members can carry.
