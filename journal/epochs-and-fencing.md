# Epochs and fencing on the storage node

**Summary.** Placement commands reach a storage node late, twice, out of order and from deposed
coordinators, and none of them may do harm (promises P3 and P4). The node therefore checks each
command itself: the range's epoch both when it proposes and when it applies the change, and the
coordinator's fence and the replicas' health when it proposes. Random faults with replayed commands
left every replica correct, and a test fails for each of six safeguards that is removed.

An *epoch* is the version of a range's descriptor, and rises with each split, merge or change of
replicas. A *fence* names one leadership of the coordinator, and a node refuses commands under an
older fence than it has seen.

## What is checked where

Another change can get ahead of a command in the range's Raft log. So one pure function,
`Descriptor.After`, checks the epoch when the change is proposed and again when it is applied.

Nodes differ in which fence they know and in what they know of the replicas' health, whereas
applying an entry must give the same result on all of them. So those two are checked only at the
proposal. A deposed coordinator's command can therefore still commit, if it was proposed before its
node heard of the new fence. That is harmless: it was checked for health and epoch like any other
command, and the new coordinator sees its effect in a report.

## Health is asked for, and not remembered

A range's leader that has just woken from [quiescence](quiescing-ranges.md) knows nothing of its
followers. One that is busy knows only that they were alive a moment ago. So before a step, the
leader waits for answers to a round of messages that it began after the command arrived.

## The merge

A merge has a *source* range, which is absorbed, and a *target* range, which absorbs it. Three
designs were weighed on paper, and the last was built.

- *Freeze the source, and then ask the target,* as TiKV does. If the target has changed meanwhile,
  the source must unfreeze, but only if it was not absorbed. Its node cannot always tell. A target
  that absorbed the source, split again, and then reached this node as a copy looks the same as one
  that never absorbed it.
- *Send the source's data through the target's log.* Nobody would wait for a slow replica of the
  source. But that replica may still be an older and wider range, which would have to be destroyed
  along with log entries that it has acknowledged.
- *The target goes first* (chosen). It locks itself for the merge, and stays locked until the source
  has been absorbed or has unfrozen. The target's log alone decides the outcome, and the target
  remembers an abandoned attempt for as long as the source needs to ask. The price is that every
  replica must be up.

## A Raft message never creates a replica

Only a copy or a split creates one, so no replica ever votes without knowing its range. When a
replica is removed it leaves a tombstone, which stops a late copy from bringing it back without its
votes.

Two mistakes here were found by reading, and not by tests. The tombstone first compared replica IDs,
although nothing promises that those are used in order. And a node that applied a split late, from a
slow copy, could recreate a half that had already been on that node and been removed.

The rule had a price that only [torture](torture.md) found, with seed 103. A node that could receive
nothing was dropped from a range before it had applied that range's split. So it never created its
replica of the new half, although it was a voter there. That half's leader then lost its disk. The
other two nodes were a majority, but one of them had no replica to vote with, and only leaders sent
copies. Now a replica that has long had no leader copies its committed state to a voter that lacks a
replica.

## A wrong guess about rates

A copy waited for its rate limiter before each 256 KB. A test raised a very low rate in the middle
of a copy, and took 54 s instead of 2 s, because the long wait at the old rate had already been
reserved. A copy now reserves only a tenth of a second at a time.

## Evidence

`TestRandomFaults` runs five nodes under power cuts, reboots and partitions. It issues about 30
random commands a second, sends each to every node, and replays it later. Its readers use old
routes. At the end, all replicas must be where the routes say, with equal data, and nothing may be
left over.

Twelve runs of 60 faults passed on the first version, and so did six runs of 120 faults under the
race detector. Those runs wrote too little to fill a Raft log, so the test now trims the logs early.
Eight more runs of 60 faults then passed, and their coverage includes a merge that reaches a replica
as a copy. `TestEachSafeguardIsMissedWhenRemoved` edits out six safeguards in turn, and a named test
fails for each.
