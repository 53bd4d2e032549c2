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

**Second reader.** The first case was run again, and the node joined the honest cluster. Under TLS, on real processes, new nodes were
ready within 2 s: in a group of one, with members of 0.1.0 or of both releases and one of them dead, at one live address of three, and
when started before the members and `init`, as on Kubernetes. One that reached only a member of 0.1.0, at one of three addresses, waited
until that was upgraded. A node with a disk of 0.1.0 did not wait there. `meridian-lab dev` runs as before. Nothing was found.
