# frozen-node-misses-new-members: a storage node that was paused while all members were replaced does not find the new ones

**Status:** fixed.

**Found by** an independent check of commit 25aa22c0, by a model.

**What it takes.** A node is frozen while all three members are replaced by others at new addresses.

**How it showed.** Two minutes after it woke, `status` still said that nothing was heard from it. Its three peers followed the new members. 2 of 2 runs; control passed.

**Cause.** `Client.FindLeader` (nodekit/coord/detour.go) asked only its seeds and the last members that it knew. This was read.

**Fix.** A node that has found no leader for 5 to 10 s asks four other nodes for the members' addresses, and again every 5 s. It adds to its search, and to its polls for revocations, those that nodes of two names give. See [package stray](../../internal/store/stray/stray.go).

Such a node has missed every revocation since it froze. But the thief of a former member's certificate could already answer at that member's old address. To be heard at another, it now needs two nodes' certificates as well.

**Cost.** In an outage of the members, each node makes four handshakes with others every 5 s. A cluster of one or two nodes still needs the restart, and so does a node that is built on `nodekit`.

**A try that was dropped.** The leader sent the members' addresses to each silent node every 10 s, directly and through each follower. Under TLS the node believed an address that members of two names had given, and followed only a later term of its generation. It took about 160 lines, a new field in the offer of a roll, and two timers. A model that read it judged it unsafe to ship:

- The node has missed the revocations, and replaced members are just those whose certificates get revoked. Two of those are enough to lead it away.
- Under TLS, a group of one member can never give two names. After a `recover`, the generation differs.
- Only the node's side had a test. There is no result for the scene, for mixed releases, or for a fleet with a silent zone.

**Test.** `TestANodeThatWasFrozenWhileAllMembersWereReplacedFindsTheNewOnes`, under TLS, and `TestFrozenNodeMissesNewMembers` without.
