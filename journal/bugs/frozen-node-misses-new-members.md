# frozen-node-misses-new-members: a storage node that was paused while all members were replaced does not find the new ones

**Status:** open.

**Found by** an independent check of commit 25aa22c0, by a model.

**What it takes.** A node is frozen while all three members are replaced by others at new addresses.

**How it showed.** Two minutes after it woke, `status` still said that nothing was heard from it. Its three peers followed the new members. 2 of 2 runs; control passed. The remedy is to restart it with the new `--addr`.

**Cause.** `Client.FindLeader` (internal/store/coord/detour.go) asks only its seeds and the last members that it knew. This was read.

**A fix, not yet tried.** After some seconds without a leader, ask other nodes for the members' addresses. That needs a new message between nodes, and care under TLS. Such a node has missed every revocation since it froze, and addresses from a peer would let one stolen node's certificate lead it to a revoked member.

**Test.** `TestFrozenNodeMissesNewMembers`, which is marked as expected to fail.
