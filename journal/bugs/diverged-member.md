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

**Tests.** `TestAMemberWhoseLogHasForkedRejoins` in `internal/lab/sim/groupsim`, with a mutant.
