# Epochs and fencing on the storage node

**Problem.** Commands arrive late, doubled, shuffled, and from deposed coordinators. None may do harm (P3, P4).

**What is checked where.** The epoch is checked at proposal and at apply by one pure function, `Shape.After`, since a
change can be overtaken in the log. The fence and the replicas' health differ from node to node, so they are checked only
at proposal. A deposed coordinator's command can thus still commit if it was proposed before its node heard the new fence.
It was checked for health and epoch like any other, and the new coordinator sees it in a report.

**Health is asked, not remembered.** A leader that has just woken knows nothing of its followers, and one that is busy knows
only that they were alive a moment ago. A step waits for answers to a round begun after the command arrived.

**The merge.** Three designs were weighed on paper; one was built.

- *Freeze the source, then ask the target* (TiKV's order). If the target has moved on, the source must thaw, but only if
  it was not absorbed. Its node cannot always tell: a target that was absorbed into, split again and copied looks the same.
- *Send the source's data in the target's log.* No waiting for a slow replica, but that replica may still be an older,
  wider range, which would have to be destroyed along with entries that it has acknowledged.
- *Chosen: the target goes first*, and stays locked until the source is absorbed or has thawed. Its log alone decides, and it
  remembers an abandoned attempt for as long as the source needs. The price is that every replica must be up.

**No replica is made by a message.** Only a copy or a split makes one, so none ever votes without knowing its range. A
tombstone stops a late copy from bringing one back without its votes. Two mistakes here were found by reading, not by tests:
the tombstone first compared replica IDs, which nothing promises are used in order; and a split applied from a slow copy
could recreate a piece that had already come and gone.

That rule had a price that only torture found (seed 103). A deaf node was dropped from a range before it had applied that
range's split, so it never got its replica of the new piece. When the piece's leader then lost its disk, the other two nodes
were a majority, but one had nothing to vote with, and only leaders sent copies. Now a replica that has long had no leader
copies its committed state to a voter that is missing.

**A wrong guess about rates.** A copy waited for each 256 KB at a time. A test that raised a very low rate in mid-copy took
54 s instead of 2, since the wait had already been reserved. Copies now pay in tenths of a second.

**Evidence.** `TestRandomFaults` runs five nodes under power cuts, reboots and partitions, with about 30 random commands a second,
each sent to every node and replayed later. Readers use old routes. At the end all replicas must be where the routes say,
with equal data and nothing left over. Twelve runs of 60 faults passed on the first version, and six of 120 under the
race detector. Those runs wrote too little to fill a log, so the test now trims them
early; eight more runs of 60 passed, and their coverage includes a merge that arrives as a copy.
`TestEachSafeguardIsMissedWhenRemoved` edits out six safeguards in turn, and a named test fails for each.
