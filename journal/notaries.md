# Notaries

**Summary.** The only witness against a storage node's old disk was a peer, so a start waited for dead peers, and two bugs still lost writes. Each node
now sends a mark of every promise to a few notaries, and nobody hears of the promise until most of them have synced it. Both bugs are closed, and a power
cut beside a dead node needs no operator, at the price of about twice the time for a read or a write.

## The problem

Four failures had one cause: the evidence was with a peer that had just died, or in a list that the old disk lacked.

| failure | at 1f55ea1 |
|---|---|
| A node is put back with its memory, and the peer that has its last write is dead ([node-memory-rolled-back](bugs/node-memory-rolled-back.md)) | writes are lost |
| Two disks of five are put back to when the range had three ([outgrown-range](bugs/outgrown-range.md)) | writes are lost |
| A node loses power beside a dead node or zone | their ranges stop until `node remove` |
| One node does not return from a power cut | all its ranges stop until `node remove` |

Both bugs had been called unfixable. Those arguments assumed that no third party is told of each write.

## The options

| option | how far it went | outcome |
|---|---|---|
| A. Hold acknowledgements at the leader. All voters, or a countersigned majority, commit. Votes and changes are always countersigned, and an unverified leader never resumes its term. | modelled | Safe in the model, and not built. |
| B. Hold every message at its sender until its turn is countersigned. | modelled, built and measured | **Chosen.** |
| C. Tell the coordinator of every write. | on paper | It is B with the log for the only notary, which clusters of one or two get. At scale every turn of every node would be a round of consensus. |

A is cheaper for a healthy range, but it lets a disk forget promises that were heard. Every part of the node must then be argued again: splits, merges,
copies, quiescence, a leader that resumes its term, and a leader whose record of a follower is ahead of that follower's log, at which Raft panics. It has six
rules, and the model refuted six tempting shortcuts to them. Under B, Raft's assumptions simply hold, and the argument is one paragraph
(`internal/notary/doc.go`). The code touches four places. A also waits for the slowest voter, or for a timer, where one is far away.

The shortcuts that are refuted are lines of `spec/notary.checks` and `spec/notary-raft.checks`, and mutants in `TestEachUseOfNotariesIsMissedWhenRemoved` and
`TestEachRuleIsMissedWhenRemoved`. Two of A's six are safe under B. An unverified leader may resume its term, since its disk then has every entry that was sent. And unanimous
votes were expected to fail in the model, and held, because the candidate's own request has waited. They wait all the same. A's model of a growing range was not
kept, since under B no list of replicas matters.

## What it costs

These are medians of 101 requests, one at a time, at a range of three, in the simulator. Every link takes 1 ms each way and every sync 1 ms, and the
CPU costs nothing. The far replica's links take 15 ms each way. A write is one prewrite. The stand-in for the coordinator commits at once, so the rows that use
its log (three nodes, dead or far) would take one round of consensus more for each of their two rounds. Level 1 was measured on the same commit.

| nodes | replicas | write, level 1, ms | write, level 2, ms | read, level 1, ms | read, level 2, ms | syncs for a write, level 1 | syncs for a write, level 2 |
|---|---|---|---|---|---|---|---|
| 3 | healthy | 5 | 10 | 2 | 4 | 4.1 | 8.7 |
| 3 | one dead | 5 | 10 | 2 | 4 | 3.1 | 4.1 |
| 3 | one 30 ms away | 12 | 10 | 9 | 4 | 4.1 | 9.1 |
| 6 | healthy | 5 | 10 | 2 | 4 | 4.1 | 16.3 |
| 6 | one dead | 5 | 10 | 2 | 4 | 3.1 | 10.1 |
| 6 | one 30 ms away | 12 | 10 | 9 | 4 | 4.2 | 18.2 |

So a write takes three round trips and four syncs in a row, where it took one and three: the leader's sync at the commit has gone. A read takes two round
trips for one. A far replica costs 7 ms at level 1, which is the ban check's wait for it. It did at level 2 as well, for 17 ms and 11 ms,
until the ban check used the notaries' round. The syncs are those of all storage nodes.

Under load a notary's records join the batch of its turn, so the extra syncs mostly vanish. These are transactions of one key, each of which makes two writes, on six real
nodes. The levels were run alternately, three times for 5 s. The whole cluster and its client shared three cores of a crowded machine, so only the counts of syncs are steady.

| writers | syncs for each, level 1 | syncs for each, level 2 | a second, level 1 | a second, level 2 |
|---|---|---|---|---|
| 1 | 8.0 | 35.8 | 118 to 164 | 74 to 129 |
| 16 | 4.4 | 9.1 | 459 to 473 | 273 to 424 |
| 128 | 0.8 | 1.5 | 1,042 to 1,938 | 1,078 to 1,439 |

Four ways to cut the cost were weighed on paper, and none was built.

| option | why not |
|---|---|
| Only three chosen notaries sync at once, and the others within a tick | It saves syncs only while disks are idle, and a write then waits for the slowest of three, and not the third of five. |
| A mark leaves beside the node's own sync | A crash could then make a sound disk look old, and a power cut all of them. To allow for that would hide a disk that is one promise old. |
| Followers skip their round for a read if all of them answer | Two followers that are put back could then pass a stale read, which today they cannot. |
| A follower's notaries answer the leader | It saves half a round trip of three, and each leader must know every follower's seats and eras. |

## Wrong guesses, and what they changed

- **The stamps would do.** They are counts. A restored process goes on writing, reaches the count that a notary holds, and passes. A random number in each
  would not do either, since a snapshot has the generator's state. So a mark has a digest of the batches. Two branches with the same digest have made the same promises.
- **Every sync is a promise.** A notary's own sync would then need its notaries, and theirs, without end. So a batch gets a mark only if something else demanded the sync.
  The price is that a notary's records can be put back unseen, which is why a start allows for an old one.
- **Only a start needs to allow for an old notary.** Writing the model showed that the running original of a clone is in the same position: one notary
  that forgets the clone gives it a majority again (`no-doubt`). To demand four of five there would stop every node whose notary reboots beside a dead zone. So the
  doubt also ends with an accepted heartbeat, which shows that no clone was started.
- **Three seats can allow for nothing.** That was right for nodes, and wrong for the log. A restore makes the log forget, so with one node away during a write,
  the log and that node verified an old disk. This was found by reading, and `TestARestoredLogDoesNotVerifyAnOldDisk` has it.
- **A node always reaches the log.** In a cluster of three with one node dead, a leader that was cut off from the coordinator had one notary of three, and could
  not even hand its range over. A fault test caught that. With three seats, a notary now passes probes on to the log. One that lies can then speak for two seats, and
  plant a mark there, so a probe may name a mark that the node never signed, to have it replaced.
- **Seats that a restore has forgotten can always be asked.** A node kept needing its former seats until they had the next mark. Twelve tests of restores on real
  processes stuck, since those seats were dead and unknown to the coordinator. A verified node now goes on without them after 3 s, and an unverified one does not.
- **The followers of a silent leader would notice.** They are quiesced, and its links are up. So such a leader denies that it leads.

## What was decided at the edges

- **Under PD** nobody chooses seats, so nodes stay at format level 1 and wait for their peers. When those guards are deleted, such nodes will trust their disks, as TiKV does.
- **With one or two nodes** the log is the only notary. It is slow, but growth to three is then an ordinary change of seats.
- **The switch** has three rules, which `internal/store/doc.go` lists. The simulator runs it during its faults. It is not in a Spin model.

## The slow resumption after a reboot

The check of the promises saw ranges resume after 4 s, and blamed a crowded machine. The cause was in the node. If a reboot takes over 3 s, the survivor steps down
for lack of a majority, and then nobody campaigned before Raft's timeout of 1.5 to 3 s. The check restarts a process at once, so it saw this only when starts were slow.
Now the successor of a range without a leader campaigns as soon as a majority is alive, a pre-vote from the supposed leader ends its lease, and a former leader
that is asked to wake campaigns. On nodes in one process at 1f55ea1, with 16 ranges and 8 runs each way, the last range took a write after 2.3 to 2.8 s
without these changes, and after 0.62 to 0.65 s with them.

## What is still open

- A node that is parted from most of its notaries at once, while the coordinator hears them all, [pauses for about 8 s](bugs/stranded-seats.md).
- A node that loses most of its notaries at once pauses for over 10 s. If it also has an unverified start meanwhile, it waits for them or for an operator.
- Some [double failures](double-failures.md#what-is-open) still need an operator.
- Reads leave no mark. A leader that is put back with its memory, and has made no promise since the snapshot, has forgotten the reads that it served. Only the
  guards for a bare `client-go` rest on those.
- An acknowledgement need not wait if all voters give one, unless the entry changes the list (`unanimous-acks` holds). That would save one round in a healthy
  range, and is not built. A leader would have to allow for a follower that has forgotten such an entry.
- The model has no forwarded probes, no restore of the log, and no change of seats without the old ones.
