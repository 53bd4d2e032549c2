# new-node-joins-thief: a new storage node joined a revoked member's cluster, and endorsed it

**Status:** fixed.

**How it showed.** The thief of a revoked member's certificate ran `meridian init` at that member's address. A storage node with an
empty disk started while the honest members were paused. It joined the thief's cluster, and stayed there after they were back.
It also endorsed the thief, so a new gateway took the thief's timestamps. Without the node, that gateway refused to start.

**Found by** a second reader of [thief-names-cluster](thief-names-cluster.md), on real processes.

**Cause.** A storage node was taken to need no second word, because its disk names its cluster. An empty disk names none.

**Fix.** Until its disk names a cluster, a node calls no member before it has a second word, as a relay does
([revoked-member-alone](revoked-member-alone.md)).

**Cost.** Under TLS, a new storage node that reaches only one of several addresses waits until that member is endorsed, and its log says so.
The first node of a group of one must therefore be given that address alone. A node that has joined before waits for nothing.

**Tests.** `TestANewStorageNodeJoinsNoRevokedMember` in `internal/lab/checks/safety`.
