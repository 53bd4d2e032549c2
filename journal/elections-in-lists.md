# Elections in lists: a lost zone's idle ranges

**Summary.** Each idle range of a lost node held its own election, and a node won about 100 a second, so payments paused for seconds. Resting ranges now vote in
lists, with one synced write for each list and no new entry. The rule and its proof are in [`listvote`](../internal/store/listvote/doc.go).

## The design

| question | chosen | rejected, and why |
|---|---|---|
| The order of the votes | Raft's: a pre-vote, the candidate's own vote, and then the others'. | The prototype's, in which the voter votes first and the candidate last. It saves one round. But with five voters, two that are cut off would begin a term and depose a healthy leader. And a candidate that is put back could lead before its own vote was countersigned. |
| When a voter follows | When the winner says so | At its vote, as in the prototype. With five voters the candidate may lose. |
| When a candidate wins | At a majority. The others count as behind until they answer. | When all live voters have answered. One slow node would keep a range without a leader. |
| The winner's first entry | When the range is next woken | At once. That is an entry on three disks for each range, which is most of what an election costs. |
| Which ranges take part | Those that rest, with only voters and no merge | All. The model holds in a joint consensus too (`lists-while-joint`), but such ranges are few, and awake. |
| A transfer that the target ignores | Raft does it, if the coordinator still asks a second later. | A refusal. It can be lost too. |
| Lists of followed ranges | Changes that name the digest of the list which they change | Sending lists rarely, as the prototype did. [resting-replicas](resting-replicas.md) had rejected changes for needing an order of messages, and the digest gives them one. |

One thing is new to Raft. An old leader's uncommitted entry stays possible until the new leader has committed one, so a read can miss a write that then takes effect.
`lists/late-entry` shows that. Nobody has been told such a write's outcome, so it equals a slow request, which transactions and garbage collection already allow for.

## The model

`spec/lists.pml` came before the code. It holds with three voters (4 terms, 3 entries), with five (2 terms and 2 entries), through added and replaced voters,
beside a split or merge, with a voter that is put back, and with false lines. Five voters with 3 terms and 2 entries did not fit into 5 GB.
A split or merge is only an entry there, and the model has no pre-vote or handover, since any replica may stand at any time.

**It found a stale read that had nothing to do with lists:** [forgotten-commit](bugs/forgotten-commit.md).

**A wrong guess.** We expected a list to be unsafe in a joint consensus if it counted only the old voters. That held. Counting only the new ones fails.

## The simulator

The usual storm keeps ranges awake, and two of its seeds in five stay at format level 1. So `TestSimulatorWithRestingRanges` writes seldom, takes away resting leaders,
and deals writes and faults at the moment of a vote. It passed 1,000 fresh seeds from 700,001, of which 716 won an election in a list. Only 50 had a returning node
learn a term from a list, so that part rests more on the model and on `TestANodeIsLostAndReturnsWithoutWakingARange`. Its two mutants took 98 and 180 seeds.
That sweep came before the last change of pace. After it, the usual storm passed 150 fresh seeds from 800,001, of which 10 won an election in a list.

## What each part gained

These runs have 12 storage nodes with a quarter of a core each, TLS, and no delay between zones. The members and the gateway share a fourth core. A zone is cut off for 15 s,
amid 30 transfers a second. Each cell is one run's longest transfer, in seconds, and every checked balance was right. Eight scenes ran at once on 32 cores.
The lists went at 256 ranges a tick, unless a row says otherwise.

| replicas on a node | build | loss | return |
|---|---|---|---|
| 24,000 | 0.2.0 | 2.4 | 5.2 |
| | all parts | 1.4 | 0.9 |
| | with pins ahead | 2.0 | 1.7 |
| | at 96 ranges a tick | 2.6 | 0.7 |
| 48,000 | all parts | 2.4 | 2.8 |
| | with pins ahead | 2.9 | 2.8 |
| | with a collector that does not yield | 2.2 | 1.6 |
| | at 96 ranges a tick | 1.5 | 1.1 |

The round that left out one part at a time met a host that withheld its cores, so it shows an overload. It has 48,000 replicas on a node.

| build | loss: median | loss: longest | return: longest |
|---|---|---|---|
| 0.2.0 | 35 | 56 | 46 |
| all parts | 0.5 | 3.7 | 28 |
| without elections in lists | 2.6 | 38 | 36 |
| with a collector that does not yield | 8.5 | 46 | 46 |
| without stints | 1.3 | 4.3 | 31 |
| with whole lists in place of changes | 0.9 | 3.8 | 26 |
| with a return that stops healthy ranges | 0.7 | 4.2 | 36 |
| with pins ahead | 5.4 | 36 | 41 |

So the lists matter most, and the gains of the three smaller parts are within the noise of single runs. **Under overload a return still collapses.** We suppose that late
calls bring probes, and those more load, but did not trace it. [Health by node](zone-as-news.md) was in every build but 0.2.0. Before it and the stints,
lists alone gave 30 s on a crowded machine, where 0.2.0 gave 16 s for the loss and 29 s for the return on a less crowded one.

- **Pins ahead lost.** With a frozen zone too they gave 1.9 s against 1.3 s at 24,000 replicas, and the same at 48,000. They ask the coordinator about every route
  just when it has least time, and a pin no longer waits for its locks. The commits are "store: pin the routes beside a suspect ahead of requests" and "store: take no pins ahead".
- **The collector yields.** With no fault the storage nodes used two of their three cores, and we took that for garbage collection's quorum checks of resting ranges.
  It now rests for eight times the delay that such a check has met in queues. That decided the overloaded round, and showed no gain in the other.
  The nodes' processor time before the fault hardly fell, so the guess is at best a part. How much longer a search now takes on a busy cluster was not measured.
- **The pace follows the window of [waking](waking-in-turn.md),** from 64 to 128 ranges a tick. A node of 24,000 replicas therefore needs about 20 s to find them all unchanged after a restart.
- **A list first counted as useful only if it had 32 lines.** Among hundreds of peers none has, so waking would have begun beside the lists. That was found by reading.

## The last build

These are single runs on a machine whose other cores were crowded, with every checked balance right. The targets are 1.5 s and 1 s at 24,000 replicas, 2 s at 48,000, and 3 s in 2+2+1.
[Later sets of three](runs/whole-target-0.3.0.md#a-zone) missed the first two in their worst runs.

| scene | replicas on a node | fault | loss, s | return, s |
|---|---|---|---|---|
| A quarter of a core for each node, as above | 24,000 | cut off | 1.5 | 0.7 |
| | | frozen | 1.1 | 0.9 |
| | 48,000 | cut off | 1.9 | 1.9 |
| | | frozen | **2.7** | **2.7** |
| `bench zone-loss` on 12 cores | 24,000 | cut off | 1.1 | 0.2 |
| | | frozen | 1.1 | 0.2 |
| The same, with `--zones 2+2+1` | 24,000 | frozen | 2.9 | 0.5 |
| | | killed | **4.1** | 0.5 |

At 256 ranges a tick, on 8 cores of a quiet machine, the benchmark gave 1.2 s and 0.6 s with 48,000 replicas for a zone that was cut off, 0.6 s and 0.3 s for a killed one, and 3.0 s and 0.7 s in 2+2+1.

**In 2+2+1 the median transfer takes 1.1 to 1.5 s for as long as the zone is away,** where `bench zones` has 0.4 s. These transfers each meet two ranges for the first time, and so need
lookups, pins and wakes across 30 ms. That was not traced. One run with pins ahead had a median of 0.7 s, so they may yet pay there.

The benchmark at first struck 5 s after `status` said HEALTHY. With 192,000 ranges, transfers then still waited for up to 11 s before their first call, probably for routes. It now waits for calm, and that slow start is open.
