# Silent storage nodes

A storage node that froze or was cut off stopped its ranges' transfers for about 4 s, and one whose disk hung stopped some for as long as a run lasted. Now followers challenge a leader when there is
a reason to, and the ranges that are in use replace it if it fails to answer. A frozen zone costs 1.4 s, against a target of 3 s, and a silent node 1.1 s at a light load,
but about 2 s on nearly full cores, against a target of 1.5 s. [Package suspicion](../internal/store/suspicion/suspicion.go) has the rule.

## The causes

`meridian-lab bench gaps` times every transfer of 72 accounts, each in a range of its own. Half of the ranges rest until the fault, which no earlier benchmark had.

| cause | remedy |
|---|---|
| A link takes a node for dead only after 3 s. | A challenge, with 0.5 s to answer. |
| Probes are answered outside the event loop, so under load a node with a hung disk never fell silent. Its resting ranges had no election at all. | The challenge's answer passes the loop. A challenged loop that is silent for 3 s counts as dead. |
| A leader that had lost its notaries withdrew only after 3 s. | The answer passes the notaries too. |
| A follower waited for its turn to be woken, even if a client wanted it. | A request wakes it. |
| If the chosen successor had the shorter log, the other waited 1.5 to 3 s for Raft's timer. | The one that refuses it campaigns. |
| The client probed one replica after another, every 250 ms, and began anew with each call. | It probes all at once, faster during an election, and remembers a node that was superseded. |
| Under TLS, each request then needed a lookup. | [Pinned routes](pinned-routes.md). |

Locks were no cause, since a live client finishes its transaction at the new leader. The locks of a gateway that dies with its zone still last 3 s.

## The options

Only the last was built.

| option | objection |
|---|---|
| Ping five times as often. | With 500 nodes that is 1.25 million pings a second, and each false verdict starts an election in all of a node's 8,000 ranges. |
| Shorten Raft's timeouts. | Resting ranges have none. |
| Let a client's word depose a leader. | A client with a bad link, or a thief, could cause elections. |
| Have a watchdog report a hung disk. | It covers one fault of four. |
| Challenge on demand, and elect only where there is demand. | Chosen. An idle cluster sends nothing more. |

None of this changes what a vote or an entry means, so the Spin models are unchanged.

## Figures

The builds are the commit "bench: measure the longest gap in transfers through a silent node or zone", and the second after it. The changes were not measured one by one. Each cluster had
three zones, TLS, 9 storage nodes and 900 ranges. A gap is the longest transfer with its retries, busy or resting, in seconds. Every balance was right.

Here the builds alternated on a quiet machine. Each cluster and its gateway had 8 cores, for 36 transfers a second before the fault and 72 after it. The cores were about 80% busy.

| fault | before: run 1 | run 2 | run 3 | after: run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|
| A node freezes | 3.9 | 3.4 | 3.7 | 2.3 | 2.7 | 1.3 |
| Its disk hangs | over 8 | over 8 | over 8 | 2.0 | 2.1 | 1.7 |
| It is cut off | 4.0 | 3.6 | 3.5 | 2.1 | 2.2 | 2.0 |
| The leading member's zone freezes | 4.1 | 3.7 | 3.7 | 1.4 | 1.3 | 1.3 |

At four times that rate, 8 cores were saturated. Even a killed node, which is noticed at once, then gave long gaps.

| fault | before: run 1 | run 2 | run 3 | after: run 1 | run 2 | run 3 |
|---|---|---|---|---|---|---|
| A node is killed | 3.7 | 3.6 | 3.8 | 3.7 | 2.5 | 2.7 |
| It freezes | 5.2 | 5.2 | 6.4 | 3.1 | 4.1 | 2.7 |
| Its disk hangs | over 8 | over 8 | over 8 | 4.3 | 3.2 | 4.6 |
| It is cut off | 5.4 | 4.4 | 5.4 | 4.2 | 4.1 | 3.1 |
| The zone freezes | 7.1 | 4.3 | 5.7 | 2.5 | 3.3 | 2.4 |
| The same, with 3 nodes on 6 cores | 6.5 | 5.7 | 4.7 | 2.9 | 3.7 | 3.7 |
| The same, with 9,000 ranges on 16 cores | 4.3 | 4.2 | 3.9 | 1.4 | 1.4 | 1.2 |

With no fault, and tellers that never paused on only 2 cores, neither build had an election in three runs.

At 14 and then 29 transfers a second, on three shared cores with the disks in memory, each of the first four faults gave 1.0 or 1.1 s. That is one run of each.

## What is open

- A silent node misses its target on nearly full cores. In three traced runs on shared cores, most of the long transfers had lost several conflicts in a row. A slow peer
  also gets more time, by design. The two causes were not separated.
- A node that loses most of its notaries still pauses as long as before. Only its ranges no longer wait for it, which was shown in simulated time alone.
- Nothing was measured with hundreds of nodes, or with delays between zones.

## What failed

At first an awake follower challenged after one late heartbeat. `TestNothingCountsThatTheNotariesHaveNotAnswered` then saw a leader lose its range in a pause of 1 s, though no client was
waiting. It now takes two.
