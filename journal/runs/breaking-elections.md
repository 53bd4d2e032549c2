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

The other two runs, at 1162a21f, had 150 ranges that mostly rested, and 5 minutes of overlapping faults with no wait for health. A node's log triggered a second fault as soon as it had voted in a list:
that voter was killed, frozen or cut off, while the first node returned.

| run | faults | amid a vote | elections won in lists | terms won twice | commits | longest write, s |
|---|---|---|---|---|---|---|
| Three replicas on four nodes | 31 | 14 | 1,650 | 0 | 3,237 | 4.0 |
| Five replicas on six nodes | 36 | 18 | 1,733 | 0 | 3,384 | 3.1 |

Both ended with every key read and written. Packages `listvote` and `followlist` and the elector were also read, and nothing was found.
