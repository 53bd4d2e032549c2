# false-merge: a stolen store certificate reads and changes ranges of which it has no replica

**Status:** open.

**How it showed.** A thief sent a node two empty copies within keys of its own: a frozen source of a
merge, and a target that expected it. The record of the merge gave the source false bounds. The merge
then stretched the thief's range over another range's data on that node. The thief was sent that data,
and overwrote an acknowledged value. A true description of a foreign range in the same record freezes
that range for good. [The threat model](../../docs/threat-model.md) says that it can do none of this.

**Cause.** A node installs a copy that nobody ordered. `checkNewKeys` in `internal/store/install.go` asks
only whether the keys are routed to the sender, and accepts the copy if that lookup fails. So a thief can
give any node a replica with a descriptor of its own making, and lead it. A copied descriptor's `Merge`
is not held to the rules of `expect`, and `absorb` in `internal/store/merge.go` takes the source's bounds
from that record.

**What may fix it.** First, install only copies that the coordinator has ordered. For the ranges that a
thief really shares, also hold a copied `Merge` to the rules of `expect`, and take the bounds from the
source's own descriptor.

**Tests.** `TestOneStoreCertificateCannotReadOrChangeARangeThatItHasNoReplicaOf` in
`internal/lab/checks/safety/forged_messages_test.go` is marked as expected to fail.
