# fourth-voter: a write beside a promotion was on only two disks of four

**Status:** fixed.

**How it showed.** A range of three promoted its learner. The third voter and the learner answered the step's check, and then heard no more.
The other two committed the promotion and a write. The range now had four voters, and the loss of two disks would have lost an acknowledged
write. Two of four are fewer than a majority, so this broke P4, as [leaving-voter](leaving-voter.md) did. It was staged on storage nodes in
one process, with the answers to the check given by hand.

The step from four voters to five was safe: three of four commit the promotion, and so have every entry before it.

**Found by** reading, as a [lead](../leads.md#leads-from-the-readers-of-the-fixes).

**Cause.** Raft counts a voter only once its promotion is applied. The check before a step covers only what was committed when the
command arrived.

**Fix.** From an odd number of voters, a promotion is proposed only once a majority of the new voters has the leader's whole log.
New writes wait at the leader from when the step is otherwise ready until it is applied (`internal/store/growth.go`).

**What failed.** On paper, to understate acknowledgements as for a removal. A new leader could then never commit the promotion with
a voter down, since the learner [takes no entry after it](unaware-voter.md).

**Cost.** At such a promotion, the range's writes wait for up to two rounds of replication. If the new voter and another fail just then,
they wait for 2 s. A leader of 0.1.0 still has the bug. No format or protocol changed. An old disk that nothing exposes still judges by
the list that it knows, as in [outgrown-range](outgrown-range.md).

**Second reader.** The first fix held writes at a newly elected leader, but not at one that restarts and goes on in its term. With a
promotion in its log, that one again had a write acknowledged on two disks of four, in 3 runs of 3 on storage nodes in one process.
That is mended (`resume`). By reading, no held write is lost, doubled or left waiting beside a split, a merge, a transfer, a seal or quiescence.
On real processes, ranges went back and forth between one and six voters under load, amid splits, pauses and killed leaders. That ran for
200 s, and again under TLS with three nodes of 0.1.0 among seven. No write was lost, and no range stuck. Those runs had the first fix only.

**Third reader.** By reading, a leader that resumes with no promotion in its log stops holding writes before `resume` returns, so no
write to a quiesced range waits. This was not tried on real processes.

A third reader found nothing in that mend, by reading: writes are let go in the same step unless the log has a promotion. Its test passed 25 times.

**Tests.** The four in `internal/store/growth_test.go`. The scene `promotion` in [the Spin model](../../spec/storage.md#ranges-that-change)
fails under the rule of 0.1.0, under the first fix, and without either half of the fix.
