# change-while-stopping: a leader that was stopping could undo its last change

**Status:** fixed.

**How it showed.** Only in a test with a stand-in for the log. It was not provoked on real processes, where it has only the moment
between the closing of a member's port and the end of its loop.

**Found by** a tester, by reading.

**Cause.** When its member stops, the `Leader` gives up waiting for a change that may still be committed. The next change in line was then
made from the records without it, and proposed. The GC safe point could so go back.

**Fix.** A `Leader` that has ended proposes nothing.

**Cost.** None.

**Tests.** `TestALeaderThatHasGivenUpOnOneChangeProposesNoOther` in `internal/placement`.

**Second reader.** No sibling was found, by reading the other callers of `Term.Commit`. A revocation and a preferred leader can be given up while
they are pending, but neither is computed from a record that it could undo. A renewal of the secret is, but it waits until the term or
the member ends, and nothing is proposed after that. This was not tried on real processes.
