# early-commit: a crash in a large turn gave a range two leaders

**Status:** fixed.

**How it showed.** A follower crashed while it caught up, and was then cut off together with a voter that
had been replaced. Both sides acknowledged a swap of the same value. No disk was damaged.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A replica may be at most one change of membership behind its own log. That rule was broken as
entries were stored, and restored before the turn ended. A turn of over 64 MiB commits its batch halfway,
so a crash could keep two unapplied changes. The replica then campaigned with a list two changes old.

**Fix.** The rule is never broken, so it does not matter when the batch is committed. `stepAppend` cuts a
leader's message before each change, and applies the earlier change before Raft sees the later one. That
also covers a replica that halts at an entry between the two. A log that an earlier release left with two
unapplied changes has the first applied when the replica wakes, since the second proves it committed.

The batch is committed in two other places: at the end of a turn, and before a copy's table is linked in.
The other things that hold at the end of a turn were read for each place. Every replica's progress is in the
batch with its log and data, a promise is synced together with the stamps that it rests on, and nothing is
sent. No further breach was found.

**What failed.** Storing a shorter `Last` at the early commit was rejected. It leaves entries beyond the
log's end, needs a second sync, and does nothing for a halted replica or an existing disk.

**Second reader.** Nothing was found, by reading `stepAppend` and `applyOwnLog` or in 400 fresh seeds of
each simulator. The strained simulator catches the old rule at its first seed.

**Cost.** A follower sends one or two more acknowledgements for each change of membership, and takes at
most 8 such changes from one message. No format or protocol changes.

**Tests.** `TestCrashInALargeIterationDoesNotLeaveAReplicaTwoChangesBehind`,
`TestEveryCommitIsAtMostOneChangeOfMembersBehind` and `TestReplicaThatStartsTwoChangesBehindAppliesTheFirst`
in `internal/store`, with three mutants. The simulator's strained runs check the rule at every commit, and
`spec/storage.pml` has it as `early-commit`.
