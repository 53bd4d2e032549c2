# frozen-node-misses-new-members: a storage node that was paused while all members were replaced does not find the new ones

**Status:** open.

**Found by** an independent check of commit 25aa22c0, by a model.

**What it takes.** A node is frozen while all three members are replaced by others at new addresses.

**How it showed.** Two minutes after it woke, `status` still said that nothing was heard from it. Its three peers followed the new members. 2 of 2 runs; control passed. The remedy is to restart it with the new `--addr`.

**Cause.** `Client.FindLeader` (internal/store/coord/detour.go) asks only its seeds and the last members that it knew. This was read.

**A fix, not yet tried.** After some seconds without a leader, ask other nodes for the members' addresses. That needs a new message between nodes, and care under TLS. Such a node has missed every revocation since it froze, and addresses from a peer would let one stolen node's certificate lead it to a revoked member.

**A try that was dropped.** The leader sent the members' addresses to each silent node every 10 s, directly and through each follower. Under TLS the node believed an address that members of two names had given, and followed only a later term of its generation. It took about 160 lines, a new field in the offer of a roll, and two timers. A model that read it judged it unsafe to ship:

- The node has missed the revocations, and replaced members are just those whose certificates get revoked. Two of those are enough to lead it away.
- Under TLS, a group of one member can never give two names. After a `recover`, the generation differs.
- Only the node's side had a test. There is no result for the scene, for mixed releases, or for a fleet with a silent zone.

**Test.** `TestFrozenNodeMissesNewMembers`, which is marked as expected to fail.
