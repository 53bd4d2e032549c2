# A lane for each sender at a storage node

**Summary.** A storage node's inbox was bounded by its number of events, so one stolen `store`
certificate could stall a peer's loop for seconds and take its heap past 2 GiB. Each identity now
has a queue of its own, a lane, which holds 16 MiB and gets 10 ms of each turn. The same flood now
delays the loop by under 0.1 s, and throughput is unchanged within the noise of the measurement.

[The threat model](../docs/threat-model.md#a-storage-node) states the bounds.

## Options

Only the last was built.

- **One bound on the inbox's bytes.** The thief fills it, and honest peers wait behind the thief.
- **A share of bytes for each identity, in one queue.** It bounds memory, but not time. Ten bytes of
  `kindPresumedDead` visit every replica, and a request for log recovery reads an entry of
  megabytes. A price for each kind of message would be wrong as soon as a handler changed.
- **Reserve room before a frame is read.** Where a cluster shares one certificate, a node that loses
  power in the middle of a frame would then block all others for 30 s. So frames are left to the
  port, which closes an identity's largest connection. They now stay charged until they are handed on.
- **A lane for each identity, served round-robin by measured time.** A full lane makes its sender
  wait. Only the loop makes room, and it never waits for a peer, so two nodes cannot deadlock.

Gateways use lanes too. The port stops counting a call when it is cancelled, but the command stayed
in the inbox, so a stalled node could be left with 4,096 of 8 MiB.

## What else one message could cause

These were found by reading each handler.

| message | what it could cause | the bound now |
|---|---|---|
| a list of ranges | 15 million lookups | 1 MiB. A sender leaves the rest for a later list. |
| an append of empty entries | A decoded entry for every 2 bytes. | Entries are counted before they are decoded. |
| an offer, a route or a manifest | The same in JSON, and a check that is quadratic in the replicas. | 1 MiB, and about 1,024 values. |
| a committed change | 10 million pieces in 30 MiB took 7 s and 1 GiB to decode. | 16 MiB, and the values of the largest split. |
| a follower's rejection | The leader encoded its entries again, up to 8 MiB for each. | 32 MiB for a node in one turn. |
| entries that are never committed | A log in memory that cannot be trimmed. | Logs above 16 MiB stop growing at 1 GiB together. |
| a repeated reply to a quorum check | A list that grew with each. | Each replica once. |
| a list of invented nodes | A record in the mesh for each, for good. | No record, and 1,024 requests. |
| questions whose answers are not read | 32 MiB for each of 2,000 nodes. | 256 MiB for a certificate, and then the node that has been stuck for longest loses its queue. |

## Measurements

Three nodes ran in one process, with disks in memory and no TLS, on 7 cores of a busy machine.
"Before" is 7bd130b. Each flood lasted about 2 s and was run once. The heap includes the sender's.

| flood | build | peak heap, MiB | wait for the loop afterwards, ms |
|---|---|---|---|
| 40 lists of 30 MiB | before | 1,227 | 3,499 |
| 40 lists of 30 MiB | after | 247 | 0.05 |
| 2,000 lists of 1 MiB | before | 2,199 | 9,003 |
| 2,000 lists of 1 MiB | after | 163 | 2.5 |

The longest wait during the second flood was 9,629 ms before, and 67 ms after.

These are medians of 8 alternating runs of 3 s, over 30 ranges. Runs of one build differ by 20% or
more, so a change of 5% would not show.

| load | before, requests a second | after, requests a second |
|---|---|---|
| 1 client, writes of 100 bytes | 1,532 | 1,460 |
| 256 clients, writes of 100 bytes | 33,754 | 34,686 |
| 256 clients, reads | 48,637 | 49,891 |
| 16 clients, writes of 1 MiB | 170 | 164 |

### A lane that is behind

With 20,000 ranges awake, a turn takes far longer than 10 ms. Peers that shared a lane then sent
heartbeats faster than it took them in, and the elections that followed outlasted the load. So a lane
that is behind gets as long as the rest of the turn took, up to 100 ms. A larger fixed slice was only
weighed: it would let a thief delay every turn of an idle node by that much.

Three nodes ran as above, with all peers forced into one lane. For 10 s, 3,000 clients wrote to
20,000 ranges at random. Then one node was stopped. The builds took turns, and each row is one run.

| build | writes | failed writes | time until every range is served again, s |
|---|---|---|---|
| no lanes | 38,737 | 0 | 9.4 |
| no lanes | 35,038 | 718 | 9.7 |
| no lanes | 40,014 | 0 | 9.5 |
| fixed slice | 17,433 | 4,543 | over 40 |
| fixed slice | 24,223 | 3,261 | over 20 |
| fixed slice | 22,743 | 3,986 | over 20 |
| fixed slice | 20,439 | 4,417 | over 20 |
| slice that grows | 64,225 | 0 | 9.5 |
| slice that grows | 60,063 | 0 | 9.4 |
| slice that grows | 57,158 | 0 | 9.4 |
| slice that grows | 55,399 | 0 | 9.3 |

## Applying committed entries

Applying was at first outside any slice. One gateway's burst of 4,000 heartbeats on a lock of 8 MB
then stopped the loops of all three nodes for seconds. Only the last of these options was built.

- **Back-pressure at the leader, by measured cost.** A thief can send cheap commands first, and a
  follower that catches up would still apply thousands together.
- **The Raft library's asynchronous storage writes.** They change how every entry is stored.
- **Defer what does not fit into a slice.** `store/deferral.go` has the rules, and says why reads and
  changes of membership need care.

"Before" is 7fa34eb. Three nodes ran in one process on 6 cores of a very busy machine, with disks in
memory. Each row is one burst.

| build | longest wait for a loop, s | another range unreadable for, s | elections |
|---|---|---|---|
| before | 6.8 | 5.0 | 9 |
| after | 0.45 | 0.99 | 0 |
| after | 0.88 | 0.94 | 0 |

With 512 clients that wrote to 30 ranges, the medians of 18 alternating runs of 3 s were 31,900 writes
a second before, and 32,200 after. Runs of one build ranged from 27,100 to 38,400. The first six pairs
alone had suggested a loss of 8%.

The simulator's clock stands still while an entry is applied, so it never defers one. Its 300 seeds
also passed once with a temporary build that let each slice apply a single entry, skipped the first
slice half of the time, and paused 1 ms to 5 ms before going on with deferred entries.

## Wrong guesses

- The slice was first timed by the machine's steady clock. That is a system call, and one after each
  event showed in the profile. One series of 6 runs was then 8% to 17% slower than before.
- Writes of 1 MiB were slower in 10 pairs of 10, in which the old build always ran first. We blamed
  a frame buffer that grew in steps, then the slice, and then the size of a lane. Changing each made
  no difference. In shuffled order the gap was 2%.
- The bound on uncommitted logs first let through every entry that replaced another. A false leader
  could replace one entry by a large one, put the rest back as empty ones, and repeat that without end.
- Beyond a certificate's 256 MiB, each of its nodes at first kept a queue of 64 KiB. With a shared
  certificate, 16 hung nodes then cost a healthy one its pings after each large append.

## Still open

- The time for applying is shared among ranges, so a gateway that uses many gets many shares. While
  it does, turns are long, and every range of the node is slow.
- Logs are in memory, so a thief that shares thousands of ranges can keep 16 MiB in each.
- A thief can occupy all 8 places for incoming copies, by sending slowly.
- Nodes that share a certificate share a lane. If a loop stalls while they have 256 MiB of frames
  waiting, the port closes the largest connection, which looks like a crash of that peer.
