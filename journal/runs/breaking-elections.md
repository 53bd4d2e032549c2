# Breaking elections in lists, and the last changes to timestamps

A model that had written none of the code tried to lose a confirmed write, and to stall gateways, with a harness like [the earlier one](breaking-lookups-and-refusals.md#the-harness).
All labels and judgements here are model-labelled. There were three members under TLS. Nothing was lost, and no answer was wrong.

## Elections in lists

Each key had a counter, and processes shared the highest value that any had seen confirmed. A read had to be at least that, no value could be committed twice in one process, and eight accounts had to sum to zero.
Splits, merges, moves and transfers were ordered throughout. The data was on a tmpfs, so a power cut lost only the rollback markers, and **no unsynced write.** The kernel had no `netem`, so no message was delayed or reordered.

In the first three runs, at c84dee0e, 300 keys were read and written beside each fault, and read again after its cure. The faults hit a whole zone or rack: killed, frozen, cut off, cut one way in either direction, or cut from one other.
Other nodes were killed or lost power just after it. One node came back with an old or an empty disk, the coordinator's leader was killed, and zones were frozen in turn.

| run | ranges | faults | outcome |
|---|---|---|---|
| Six nodes in three zones, also through power cuts of all | 3,000 | 26 | Every key was served beside every fault. |
| Five replicas on ten nodes | 1,500 | 17 | The same. Its time limit ended it. |
| From 34cd99f6: members and nodes swapped at random between the releases five times, and then finalized | 1,500 | 9 | The same. |

The cores were starved, so that writing the 300 keys took up to 26 s with no fault. So these runs show nothing about stalls below 10 s.

The other runs had 150 ranges that mostly rested, and 4 to 7 minutes of overlapping faults with no wait for health. A node's log triggered a second fault as soon as it had voted in a list:
that voter was killed, frozen or cut off, while the first node returned. The later runs also lost 8% of packets at times.

| run | faults | amid a vote | elections won in lists | terms won twice | commits | longest write, s |
|---|---|---|---|---|---|---|
| Three replicas on four nodes, at 1162a21f | 31 | 14 | 1,650 | 0 | 3,237 | 4.0 |
| Five replicas on six nodes, at 1162a21f | 36 | 18 | 1,733 | 0 | 3,384 | 3.1 |
| Three replicas on five nodes, at f0d09d17 | 46 | 24 | 1,811 | 0 | 4,767 | 5.2 |
| Five replicas on six nodes, at 89db97d4 | 28 | 16 | 1,265 | 0 | 2,240 | 2.9 |

All ended with every key read and written. Packages `listvote` and `followlist` and the elector were also read, and nothing was found.

**Beside a rebuild,** at f0d09d17, two of seven nodes were cut from all but one gateway, and given up with `range recover`. No read was stale, in 3,000. Those two won no election in a list.

**With 30,000 ranges on six nodes,** at 89db97d4, a zone was killed, unheard, or deaf. `status` called every key served within 11 s of each fault and each cure, which includes a fixed wait of 8 s, and no write took over 1.6 s.
When one zone froze just as another came back, writes took up to 2.8 s, and `status` needed 25 s. Beside two cut links and a dead node, it called 9,582 ranges unavailable, each of which had no two live nodes that heard each other.

## Timestamps and lookups

45 uneven gateways used three members and two relays. Each fault stayed in place for 3 to 17 s. The first run was at 1162a21f, after the new linger and hedges. The second was at f0d09d17, after the changes to first contact
and detours, and shared its cores with two other trials. Its figures are of 40 of the gateways. The load was about 5,000 calls a second, so no frontend lingered. All 1.2 million answers were in order.

| fault | longest wait for a timestamp in ms, first run | second run | longest lookup in ms, first run | second run |
|---|---|---|---|---|
| The leader is killed. | 22 | 63 | 101 | 179 |
| It is frozen. | 26 | 61 | 123 | 178 |
| A follower and a relay are frozen. | 34 | 108 | 131 | 72 |
| The members do not hear the leader. | 33 | 78 | 162 | 764 |
| Two members' answers are lost. | 24 | 165 | 131 | 417 |
| Only the relays are in reach. | 53 | 143 | 3,334 | 401 |
| Then the leader and a relay are killed. | 33 | 51 | 1,204 | 472 |
| All UDP is lost, and then the leader is killed. | 858 | 813 | 932 | 291 |
| 10% of packets are lost each way, and the leader is frozen. | 549 | 294 | 519 | 358 |
| All frontends crash and restart. | 439 | 309 | 394 | 393 |

New gateways started beside each fault within 1.2 s, unless they had only the members' addresses and reached none. The [lying contacts](breaking-saved-state.md#a-first-contact-that-lies) were played again at f0d09d17,
and delayed a start by at most 1.3 s.

These were also tried at f0d09d17:

| case | outcome |
|---|---|
| 50 gateways of 0.2.0, and five of PD's clients through the agent, while a leader is killed and the next frozen. | 439,000 answers were right. The longest waits were 194 and 79 ms. |
| The leader gets a quota of 0.08 cores. | Another member took over, and no wait was over 43 ms. `status` named the quota, but also blamed the disk. It was HEALTHY within 10 s of the cure. |
| A gateway's certificate has 45 s left. | `status` named it, and a renewal cost no stall. |
| All members are replaced while a node, a keeper, a relay and a gateway are frozen. | The node and the gateway found the new ones within 15 s. **The keeper and the relay had not after 35 s.** The manual now says to restart those. |

A third run of the first table, at 2d78be0e, gave 606,000 right answers. Its longest waits were 550 ms for a timestamp and 1.3 s for a lookup, both beside the loss of 10%. A killed or frozen leader cost at most 29 ms.

**At 500,000 timestamps a second,** also at 2d78be0e, three members shared six cores and were seen pinned. The leader was frozen for 4 s, and later killed. All 22.5 million answers were right, and the longest wait was 251 ms.
The p99 of three further gateways was 107 ms in the 6 s after the frozen leader woke and took over again, against 6 to 10 ms before.

## The members, after their Node was split

At e1dfab48, a random fault hit the members every few seconds. The leader and a follower were killed or frozen in quick succession, the leader was cut off one way, a member died amid a handover or beside a loss of 25%,
one came back with an old or an empty disk, or all lost power. No member ended by itself, so none of the new assertions fired. Both groups ended HEALTHY, with no operator.

| members | faults | timestamps | lookups | commits | longest wait for a timestamp, s |
|---|---|---|---|---|---|
| 3 | 49 | 523,000 | 19,000 | 887 | 2.8 |
| 5 | 44 | 455,000 | 15,000 | 895 | 2.4 |

The longest waits were not matched to their faults, some of which took away the majority.
