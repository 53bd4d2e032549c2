# Millions of ranges: what stopped the coordinator

At 1,000 nodes their polls of the node list deposed the leader, a dead zone held the map lock for seconds, and a cold start of 2 million ranges took 13 s.
The list now travels by change, the planner works in slices and never visits all its tasks, answers overtake reports, and saved routes are sorted before they are loaded.
A failover at the target now leaves all ranges fresh in 0.3 s, but a cold start and a dead zone are not yet shown to meet theirs.

## The node list

| option | outcome |
|---|---|
| A version that the leader counts | Not built. Every failover would send all nodes the whole list, and a restore could reuse a number. |
| A hash of the list as its version, and changes since any of the last 256 | Built. |
| The version in each heartbeat's answer | Not built. It would save a call of a few bytes every 5 s, beside ten heartbeats. |

Three more costs grew with the square of the nodes. Many calls searched all of the log's records for one key. Each longer list of served ranges summed the lists of
all nodes. And that sum's limit of 8.4 million refused heartbeats, and so leases, where a power cut at the target lists 12 million. Ranges beyond the limit are now dropped instead.

These were read, and left alone:

- **Stamp checks** run only while a node has no notaries, and so only until an upgrade is finalized. They were not batched.
- **Seats** are chosen from a shortlist, 64 nodes at a time, and **letters** pass only between an owner and its notaries.
- **The roll** has every node's record, but goes to 15 keepers.
- **Each commit copies the map of records,** so 1,000 registrations copy 3 million entries in all. And every node that starts is sent the whole list once.

## A dead zone

Every range then has a task, and a third have a new leader.

| cause | change |
|---|---|
| Any change among the nodes rebuilt the tree of all parked tasks. | A pass wakes 2,048 at a time. Moves have a tree of their own, so they do not wait behind it. |
| `Explain`, which the dashboard calls, visited every task. | Tasks are indexed by their cause. |
| A round reviewed up to 24,576 ranges and searched all nodes 512 times, under the lock. | It gives the lock up every 2 ms. Smaller rounds were weighed, but would begin repairs knowing less, and change every simulated figure. |
| Under `--spread zone`, every range searched all nodes in vain. | A rule remembers which zones have a possible target. |
| A node's answers to questions waited behind its own reports, so all claims stayed open. Each question was a message, and full outboxes dropped them. | Streams are read ahead, and in a flood questions leave every 25 ms. A second stream for answers would have needed new nodes. |

## A cold start

A member's file is in the order of changes, which is random by key. A sorted snapshot would not do, since the part that is appended can be twice as long. So the
loader sorts runs of 2 MiB on all cores but one, and merges them. The file's format is unchanged.

Sorting was not enough. Routes took 19 s at both sizes below, and nodes times pages is the same in both: every node's stream was woken, and took the lock, after each page.
They now wait for the end of the load. That cause was found by reading, and is unconfirmed: with 900,000 ranges on 300 nodes and two crowded cores, a cold start
went only from 8.4 to 7.4 s, and that build also prefetched.

## Figures

These are single runs of `meridian-lab bench all --gateways 500 --rate 100000 --route-rate 0` on 32 cores, of which the members had 10, under TLS. The build was
"store: simulate nodes whose replicas wait to be woken", before the work gate and the timestamp lease. No older build was run beside it.

| figure | 4 million on 500 nodes | 2 million on 1,000 nodes |
|---|---|---|
| First reports, s | 49.6 | 19.3 |
| Elections during them | 3 | 0 |
| Time that the machine waited for its host's processors, s | 22 | 0.3 |
| A member's memory, MiB | 1,887 | 1,255 |
| All fresh after a failover, s | 0.26 | 0.29 |
| Routes after a cold start, s | 19.0 | 18.9 |
| Elections after a dead zone, until the run was cut off | 0 | not run |
| The leader's memory by then, MiB | 3,044 | not run |

The three elections are not explained. An earlier run of 4 million, without these changes, had none, and took 39 s. The dead zone was cut off after about a minute,
when the new leaders did not all have routes yet.

The rest are from three cores of a crowded machine, and show each change by itself.

| change | figure | before | after |
|---|---|---|---|
| Sorting | Inserting 4 million routes, s | 18.7 | 6.5 to 8.2 |
| Sorting | The sort and the merge, which other cores do, s | 0 | 2.7 to 3.0 |
| Reading ahead, and batched questions | Routes to the new leaders of 480,000 ranges after a dead zone, s | 21.1 | 9.2 |
| The same | Routes after that zone's return, s | 12.5 | 18.0 |
| The cached list | Answering for 1,000 nodes, µs: building it, and then an unchanged version | 545 | 0.3 |
| Slices | The planner's longest hold of the lock after a dead zone of 4 million ranges, ms: the round, and then a slice | 93 | 21 |
| Slices | The same for 2 million ranges on 1,002 nodes | 130 | 10 |

## What is open

- **A cold start has not been seen within 5 s** at the target. Reading the IDs and buckets of 64 routes ahead took the sorted load from 7.6 and 6.6 s to 6.3 and 5.3 s. It was merged later.
- **Whole rounds of the planner are over 20 ms,** and one slice was.
- **10 million ranges have not been seen to finish.** One run with three members on two crowded cores ended when none of them answered for its status.

[report-floods](report-floods.md) has what real nodes showed later.
