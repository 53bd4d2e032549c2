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
