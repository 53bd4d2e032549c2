# Choosing a storage node's notaries

**Summary.** A node's notaries must keep a majority through the loss of any zone, and four of five must be left for it to reboot meanwhile. With three
zones no five nodes can do both, so the coordinator's log takes a seat, and the node's own zone takes two. In a simulated cluster of 1,000 nodes every node then
has both properties, no node is the notary of more than 7 others, and a review takes 10 ms whatever the cluster's size.

## Which seats, in three zones

These were weighed on paper. The owner is in zone A. "Reboots" says whether four notaries are left while another zone is down.

| seats | a majority outlasts any zone | reboots | if all of zone A is put back together |
|---|---|---|---|
| A, B, B, C, C | yes | only if no notary has rebooted | one notary is old |
| A, A, A, B, C | no | yes | three are old, and nothing exposes them |
| A, A, B, C, log (chosen) | yes | yes | two are old, which is more than a start allows for |

The owner's own zone is nearly free, since the owner is down with it. The log outlasts any zone, and a start needs the coordinator anyway. It is asked only when three
of the four nodes do not answer, so one dead notary or one dead zone costs no call. A dead zone together with a dead notary does, until that one is replaced. The last column is the
price. With four zones, the own zone has one seat.

The same order of flaws serves for racks where there are no zones, and for every size of cluster, so there is no table of cases in the code.

## How they are found

| option | result |
|---|---|
| Each node draws its own, as it drew its outsiders | Not built. A rebuild must know the seats of a node that is lost, and every node would list all the others. |
| Rendezvous hashing | Not built. It needs no state, but a join moves seats everywhere, and it cannot bound the load of a zone's only node. |
| Compare every node with every other | Not built. That is a million comparisons at each change among 1,000 nodes. |
| A greedy choice from a shortlist of about 60, read round robin | Chosen. |

`go test ./internal/seats -v -bench .` gives these figures. They are from one run each, on three cores of a busy machine, with 1,000 nodes in three zones and racks of ten.

| how the nodes join | changes of seats | highest load at the end |
|---|---|---|
| All at once | 1,000 | 5 |
| Zone by zone, 25 at a time | 3,651 | 7 |

The mean load is 4. A node that dies changes the seats of just the nodes whose notary it was.

## What went wrong

- **A linear review was still too slow.** Choosing for all 1,000 nodes took 110 ms, and it held the lock that every lookup of a route needs. The table now has its own lock, and a review
  makes at most 64 choices, which took 9.7 ms. So after a zone dies among 1,000 nodes, the last seats are chosen up to 4 s after the first.
- **The bound on load gave a thief all five seats.** A node with 12 owners was simply left off the shortlist. A test with 16 nodes of one stolen certificate filled the honest
  nodes up, and only the thief's were left. Too much load is now a flaw that ranks below another certificate's majority, and the shortlist also draws by certificate. With 500 forged
  nodes the thief gets at most two seats.
- **The version overflowed after a recovery.** It had the generation in its upper half, and the tests used generation 2. A real one is the time in microseconds. The seats would
  have changed without end. The author of the roll saw that by reading, before any node used them.
- **New nodes could stop the old ones.** The coordinator nominated any node that sent it heartbeats. Three that joined a cluster of three with wrong addresses would have been a majority
  of each old node's next seats, and all three would have stopped in the joint phase. We found that by reading, after it had landed. An owner now adopts a change only once the new notaries have
  answered it, and names those that do not. `TestNewNodesThatNoOtherReachesDoNotStopTheOldOnes` fails without that. A node that starts in the middle of such a change still adopts it, and
  can pause for a few seconds.
- **The log kept a stamp with each change,** as a floor for later starts. The next seats have countersigned that write before the node consents, so the floor added nothing, and it went.

## Changing them

A node could change its seats by itself, with a joint round, and treat the coordinator's list as a wish. That is enough against old disks. But `range recover` must know a set of which a lost
node needs a majority, and cannot ask it. So the node stays in the joint phase until the coordinator has logged the change. `spec/bancheck.pml` checks that, and fails if the node leaves early, if
the coordinator does not wait for its consent, or if an agreed change is amended. A change costs three small records in the log, and takes about three heartbeats.

## Still open

- If one rack or zone has all but two of the nodes, those two get [only three seats](four-quorums.md).
- The seats of a node that is down do not change. If its notaries are removed meanwhile, they count as lost disks.
- The thresholds of 10 s, and of loads of 7 and 12, were chosen and not tuned.
