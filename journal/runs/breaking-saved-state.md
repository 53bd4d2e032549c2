# Breaking moving in, pinned loops, saved state and the first contact

A model that had written none of the code tried these on the real programs of adf94f01, with a harness like [the earlier one](breaking-lookups-and-refusals.md#the-harness).
All labels and judgements here are model-labelled. There were three members under TLS, each in its own network namespace. Each case ran once, on a busy machine, so the times only show stalls.
No timestamp, route or balance was wrong.

## Moving in

Stand-ins for PD's nodes had 120 ranges. The old oracle was 10 minutes ahead, and the operator followed the manual. Through a failover and a power cut, all 61,000 answers were
above the floor and in order, and 88 IDs were unique and above theirs. A hold from 6 hours before the founding was refused until every range had reported, and was then accepted.
Nodes with the extensions, and a `restore`, were not tried.

| what was found | outcome |
|---|---|
| The rules cannot be set where the manual said, and ranges of five replicas were cut down to three. | [Fixed](../bugs/moving-in-cuts-ranges-down.md). |
| While one node of three had not registered, no range had a route. `node remove` does not know such a node. | Open. The manual now says so, and what to do. |

## Pinned loops

Two members shared four cores, and the third had two. They served 500,000 timestamps a second to 1,000 gateways for 75 s. All three were seen pinned. The two could not see each other's claims,
as in containers, and for a while each had its loops on the other's spare cores. All 37.5 million answers were right, and the longest wait was 93 ms.

| change at the peak | outcome |
|---|---|
| The leader's cpuset moves by two cores, and back. | It went on. |
| It gets a quota of 1.5 cores. | It went on, but the kernel never had to throttle it, so this shows little. |
| `taskset` moves a member to other cores. | **It moved itself back,** and stayed there after the peak. |
| The leader's cpuset grows. | It kept to its old cores, also after the peak. |

The first of those two is mended: at b653b082, a pinned leader stayed where `taskset` had put it. The other was not tried again, since [the manual](../../docs/sizing.md) says to restart a server after changing its limits.

## A gateway's state directory

The cluster had 3,000 ranges, of which 70 were split meanwhile. Each route of the first feed was checked against all that any gateway had seen before the start.

| the directory | starts | longest wait for the feed, ms |
|---|---|---|
| Its own, or from before 30 splits | 3 | 126 |
| With 1 to 6 bytes changed in each file | 6 | 178 |
| Cut short, empty, doubled, random, or all ones | 5 | 181 |
| A directory in the file's place, a file in the directory's, or a full disk | 4 | 164 |
| Shared by six processes that start at once | 6 | 182 |
| From before a `recover` | 2 | 144 |
| Of another cluster, with the same addresses and certificates | 2 | 38 |
| **20 GB of zeros, or a named pipe** | 2 | [no feed; fixed](../bugs/feed-waits-for-hung-file.md) |

Clients that save into one directory at the same moment can show a `SaveErr` about `routes.new`, which another has just renamed. That [has been fixed](../bugs/shared-draft-of-routes.md).

## A member's route file

The file of another cluster, with 30,000 ranges and higher epochs, was put in at one, two and all three members, which had just been killed. Each said that it was another cluster's.
None of 5,900 routes came from it, and the longest lookup took 749 ms, with the restart.

## A first contact that lies

A real relay was built to change its answers to applications in 15 ways. It withheld all, the members', or all but one member's. It hung before its own, or before the others'. It called the members old, flipped
a bit, cut them short, replayed earlier ones, gave one member's for all, or gave its own for theirs. It sent 500 copies, 16 MiB of zeros, other ports, or one in 0.9 s.
For each lie, eight gateways had it as one of four seeds, and eight as their only one.

With other seeds all started, in at most 0.9 s, or 1.7 s beside the 16 MiB. With that seed alone, nine of the lies kept them from starting for the 6 s of the run, as the threat model allows.
