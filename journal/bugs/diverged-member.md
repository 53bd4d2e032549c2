# diverged-member: a member whose log had forked took no entries, and was called healthy

**Status:** fixed.

**How it showed.** After [a member was put back with its memory](memory-rolled-back.md), the former leader returned with
entries that the others had lost. It applied nothing more, for up to 17 minutes, while `status` said `HEALTHY` and
`ready` succeeded. When another member then died, no change could be committed.

**Found by** the check of every promise, and the tester who traced it.

**Cause.** Raft never takes back an entry that a follower has committed, so that follower rejected every append. It
still answered heartbeats.

**Fix.** Each message already says what its sender has applied. If the leader's log has another term at that index, it
tells the sender to give up its voter ID, and to rejoin from the leader's state (`hasForked` in
`internal/consensus/leadership/rejoin.go`). The models let any member do that at any time, so they need no change.
The lost commits stay lost.

**Second reader.** The first case now passes on real processes. Two things were mended. A member that had applied more
than the new leader's whole log was overlooked: real processes stood at entries 218 and 38 while `status` said `HEALTHY`,
and in the simulator the leader sent it snapshots without pause. Its earlier term now shows the fork. And in the
simulator a deposed leader that woke from a pause told the others to resign, because their logs differed from its own.
A leader now judges no peer of a later term.

Another reader found no fault in those two changes, and the first case still passes on real processes.

**Tests.** The three in `internal/lab/sim/groupsim/forked_test.go`, each with a mutant.
