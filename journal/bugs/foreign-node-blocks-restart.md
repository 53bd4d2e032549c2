# foreign-node-blocks-restart: a storage node could not start while another cluster's node had its old address

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** Node 1 stopped, and a second cluster's node 1 got its address. At its new address, the first
waited for as long as the other ran.

**Cause.** The reply to a probe named the node, but not its cluster.

**Fix.** The reply ends with the cluster, which the node and the coordinator both compare. An earlier release's reply
names none, and is still waited for.

**Cost.** Eight bytes in each reply.

**Tests.** `TestAnotherClustersNodeAtTheOldAddressHoldsNoStartUp` in `internal/placement`, and
`TestAProbeReadsTheRepliesOfEveryRelease` in `internal/pdext`.
