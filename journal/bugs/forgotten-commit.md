# forgotten-commit: a leader that is put back with its memory reads past a write that it had confirmed

**Status:** fixed.

**How it showed.** In `spec/lists.pml`, the first model that has both reads and a node that is put back. A range's leader stores a write and has it
countersigned, and a snapshot is taken of its machine. It hears the acknowledgement, commits, confirms the write, and is put back before it promises
anything else. A read then passes both the notaries and the quorum check, and is answered before the acknowledgement comes again. No election in a list is needed.

**Cause.** A read waited for the commit index, and a commit is no promise: it is not synced, and leaves no mark. The window is narrow. The snapshot must
fall within one write, and the hypervisor must not tell of it.

**Fix.** A read waits for all the entries that its leader had stored when it arrived. Each of those has a mark.

**What else was weighed,** on paper. To make each commit a promise costs every write a sync and a round of the notaries. To have followers name their last index
in the quorum check does not help, since the follower that answers need not be the one that has the write.

**Cost.** A read that meets a write in its range waits for the rest of that write, where it took one quorum check. A range that has a write which it cannot commit
serves no reads. With 256 tellers on 48 ranges and saturated cores, three runs made 187 to 234 transfers a second, against 217 to 297 without the wait. On a noisy host,
uneven loads and one hot account showed no difference.

**Tests.** `TestALeaderThatMayHaveForgottenACommitServesNoOldValue` stages the restored leader as one that has not heard the acknowledgements, and failed before.
`lists/old-read-point` is the model's line.
