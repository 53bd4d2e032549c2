# swapped-address-advice: two nodes that swapped addresses were each told to remove the other

**Status:** fixed.

**How it showed.** Two storage nodes of three were stopped, and each was started at the other's address. Both waited, so their range
was not served. Each logged "listen elsewhere, or remove that node first", although the other's disk was intact.

**Found by** reading, and then on real processes.

**Cause.** An address belongs to a node until that node registers at another. The advice assumed that its owner was gone.

**Fix.** The refusal says to start one of the two at a free address first, and to remove a node only if its disk is gone for good.
On real processes that way brought both back, at the swapped addresses.

**Later fix.** DHCP and Docker offer no free address. So a known node that answers the leader's probe now takes the address of a silent one
(`placement/addresses.go`). Only TiKV, which answers no probe, still gets the advice. Two other ways were weighed, and not built. To displace the silent node, as
an empty disk does, would call a sound disk lost. To blank its address would make its record look like one that has never registered.

Reading for that fix found a second fault. A node that went back to a past address displaced any occupant with a higher ID, which it took for a stand-in.
An occupant that has itself moved there is now spared.

**Tests.** `TestNodesThatSwapAddressesAreToldAWayThatWorks` in `internal/placement`. `TestStorageNodesSwapAddressesAndNoneIsTakenForLost` and
`TestAnEmptyDiskAtATakenAddressReplacesTheNodeThatTookIt` in `internal/lab/checks/drill`.
