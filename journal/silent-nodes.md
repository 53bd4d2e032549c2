# Silent storage nodes

A storage node that froze or was cut off stopped its ranges' transfers for about 5 s, and one whose disk hung stopped some for good. Now followers challenge a leader when there is
a reason to, and the ranges that are in use replace it if it fails to answer. [Package suspicion](../internal/store/suspicion/suspicion.go) has the rule.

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

## What failed

At first an awake follower challenged after one late heartbeat. `TestNothingCountsThatTheNotariesHaveNotAnswered` then saw a leader lose its range in a pause of 1 s, though no client was
waiting. It now takes two.
