# restore-reused-address: after a restore, a node at a retired node's address is refused

**Status:** fixed.

**How it showed.** A disk died, its node was removed, and the machine joined again, empty, at the same
address. An earlier backup was then restored. The new node was refused for good with "duplicate
address", so none of its ranges reported, and a new client found no route. `status` named only the
retired node. That breaks P8 and P9. Release 0.1.0 does the same.

**Found by** a tester, on real processes.

**Cause.** A node could take an address only from the node that it was made to replace
(`admit` in `internal/placement/nodes.go`). This one had replaced none, and the backup still listed the
retired node there.

**Fix.** After the first generation, a record holds its address only once that generation has heard its
node. Until then, any node that answers the leader's probe there is let in beside it. That also covers a
node which moved to such an address. An empty node replaces the latest of those listed at its address.

**What failed.** Counting the retired node as lost would need no operator. But it may only have moved,
and be the witness of a rebuild ([restore-before-rebuild](restore-before-rebuild.md)). That was not built.

**Second reader.** The first case now passes on real processes. By reading, a rebuild's survey names
the node that it is meant for, so the other node at the address cannot answer in its place. The same refusal
was reached in another way: [unmounted-newcomer](unmounted-newcomer.md).

**Cost.** Two nodes can be listed at one address. The retired one shows as silent until it is removed
again, as it does when the new node has another address.

**Tests.** `TestAnAddressThatOnlyTheBackupGivesToAnotherNodeIsShared` in `internal/placement`, and
`TestANodeAtARetiredNodesAddressOutlivesARestore` in `internal/lab/checks/safety`.
