# Breaking tickets, saved routes and shared loops

A model that had written none of the code tried to get wrong answers, stalls and false statements from the real programs, with [the earlier harness](breaking-lookups-and-refusals.md#the-harness).
All labels and judgements here are model-labelled. Each case ran once unless it says otherwise, on four cores of a very busy machine, so the times only show stalls.
There were three members in three zones under TLS, and in most runs a relay and three to five storage nodes.

No run gave a wrong timestamp, route or balance. These were found:

| what | outcome |
|---|---|
| A node with later data was let in once the clock had passed it. | [Fixed](../bugs/clock-lets-later-node-in.md). It was shown in a simulated test only. |
| `status` said HEALTHY after a mistaken `init --cluster-id`. | [Fixed](../bugs/status-misses-inherited-nodes.md), and seen to say DEGRADED on the real programs. |
| After a renewal of the members' certificates, lookups failed for up to 9 s. | [Fixed](../bugs/renewal-keeps-old-connection.md). |
| A gateway that reaches a replaced majority and a relay, but not the recovered group, gets timestamps and **no routes** (43 s, until the cut ended). | Open, and in the README. The client of 0.2.0 does the same. From the code, and not tested: the old members answer its probes and name a leader, which is the evidence on which a Router takes no detour (`detours.claimTry`). Dropping that rule would let a busy leader draw a fleet's tunnels. |
| The threat model said that a ticket's thief can only read. | It now says that they can pose as the frontend. |

## Tickets, from 38b5056d to fbb893e5

The client's side was read: `client/contact`, `client/admission`, the openings, the keyring and the saved file. The questions were whether a saved X25519 key lets an old proof pass (no: each claim has a
random nonce), whether a Notice or a saved answer can renew a second word (no: only the answer to a fresh request does), and whether a contact can swap admissions (only between frontends of one host, where
the ticket then opens nothing). One weakness follows from the design. Whoever has a gateway's X25519 key can make admissions in any member's name for it, and copies of a state directory share that key.
**No lying contact was played** in these runs.

| case | outcome |
|---|---|
| A gateway starts from a state directory that is its own, a running gateway's copy, cut short, or from before all members' renewal. | It was served within 0.1 s. |
| The same, with 60% of datagrams repeated up to 3 s later, across three restarts. | No old answer was taken. |
| Saved tickets, with UDP dropped, or with one member dead or silent. | It was served within 0.8 s. |
| Saved tickets, with TCP dropped. | Timestamps came. Lookups stopped, as the keys included long ones. |
| A revoked gateway starts from saved tickets. | It got nothing, and was told why. |
| A gateway's certificate expires while it runs. | It got nothing from then on. |
| A member's and the relay's certificates expire. | Gateways that were pinned to them got nothing from then on, and saved tickets opened nothing there. The others went on. |
| A revoked member's key serves a cluster with the same ID and timestamps 30 minutes lower, at that member's address. | See below. |
| `recover` beside an old majority that the gateways and the relay still reach. | All answers were in order. Timestamps stopped for 8 to 12 s. |
| A rolling upgrade from 34cd99f6, a rollback of the members and the relay, a second upgrade, and finalizing. | No error in 309,000 answers. The longest wait for a timestamp was 1.6 s, at a gateway that was pinned to the restarting relay. Tickets from the new release cost a start 0.8 s after the rollback. |
| Transactions of 40 s under a lifetime of 10 s, through three failovers and a crash of all frontends, with 30% of datagrams lost, or behind only the relay. | All 12 kept their snapshots. |
| Datagrams of over 900 bytes vanish, at fbb893e5. | The earlier stall is gone. The longest lookup took 1.3 s. |

Beside the thief:

- Gateways that had lost 40% of their datagrams, or all of them at the moment of the revocation, refused it 4 s later, and still when only the thief was left.
- A gateway that started from tickets of before the revocation refused it. With only the thief in reach, or the others only by UDP, it did not start.
- A gateway that heard only the thief gave `ErrWentBack`, and stopped believing it after about 300 s, as the threat model says.

## Routes from a saved table, at 38b5056d and fbb893e5

A real table loads too quickly to be caught at this size. So the members were built to count 20 routes as many, to write pages of 300 bytes, and to wait 6 s before they load.
All three were killed 12 times in each of two runs, amid splits, merges and moves. Before they started, their files were left alone, put back to old ones at two or three members, damaged in the table or near the end,
cut short, swapped or deleted. Twice in each run the new leader was then frozen and asked to hand over. Over 41,000 routes came from previews, and no epoch went back. The longest lookup that was seen took 12 s, with all files old.
No file of another cluster was tried, and no table of real size.

The gateway's saved feed was only read.

## Shared event loops, at fbb893e5

One process had 20 steady clients, of whose calls a third were cancelled. Beside them it opened and closed 1,254 more, from inside a Receiver or from outside, while two leaders were killed. Each of 60,039 Receivers was called exactly
once, every answer was in order, and no descriptor or goroutine was left. Two Receivers that blocked, against their contract, raised the median wait of *other* clients from 1 ms to 17 ms.

With 200 gateways in a generator of low priority on crowded cores, the p99 was 230 and 918 ms, against 22 and 152 ms with the generator of 34cd99f6. On cores with priority the two overlapped (10 and 30 ms, against 7 and 98 ms).
That is two runs each, and shows only that a starved process deserves a closer look.

## Pinned loops, at c546baaa

Three members, three storage nodes and the generator shared four cores. The leader was killed and the next one frozen, at 300,000 timestamps a second. All of 9.6 million answers were right, but the generator
was too slow to bring about a peak, and **no loop was seen pinned.** A build with far lower thresholds was run with the members on four cores and on two. One member was seen pinned once, on two cores, after a failover, and
had all its cores again at the next look. No answer of 1.3 million was wrong. So pinning was hardly tried. CPU quotas and the collector's settings were only read.

## A second reading of 66875f0d

Its mutant is caught. `TestStorms`, `TestRollStorms`, `TestRollStormsWithACopy`, `TestResumeStorms` and `TestReplacedMajorityStorms` passed from the seed 7,310,000 on. The mark that now stops routes already stopped
timestamps, and ends with the same answers from the keepers, so no restart needs an operator that did not before. After crashes of all members, routes came back within 0.4 s of the timestamps wherever no load was delayed.
A group that restarts while most keepers are away now gives gateways no routes either.

The scene of [old-members-return](../bugs/old-members-return.md) was played twice with an operator who answers the refusal truthfully. Once they gave up the site's members and nodes, and emptied them. Once they started one of its keepers, and gave up only the
members. The old site gave no timestamp in 60 s either way. In the second case the cluster was HEALTHY once the link was back. In the first, the one range had lost its majority, and `status` said so.
