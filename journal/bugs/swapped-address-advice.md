# swapped-address-advice: two nodes that swapped addresses were each told to remove the other

**Status:** fixed.

**How it showed.** Two storage nodes of three were stopped, and each was started at the other's address. Both waited, so their range
was not served. Each logged "listen elsewhere, or remove that node first", although the other's disk was intact.

**Found by** reading, and then on real processes.

**Cause.** An address belongs to a node until that node registers at another. The advice assumed that its owner was gone.

**Fix.** The refusal says to start one of the two at a free address first, and to remove a node only if its disk is gone for good.
On real processes that way brought both back, at the swapped addresses.

**Cost.** None. A swap still takes that one further start.

**Tests.** `TestNodesThatSwapAddressesAreToldAWayThatWorks` in `internal/placement`.
