# cut-off-node-hands-over-too-slowly: a node with 8,000 leaders that is cut from the members stops half of them for up to 35 s

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A storage node that leads 8,000 ranges, as each does at 4 million ranges on 500 nodes, is cut off from the members alone. It still reaches its peers and the gateways. When its lease ends, 40 s later, it still leads over half of those ranges. They refuse every request until their turn comes, the last about 77 s after the cut, though their other replicas run and reach the coordinator.

**What it breaks.** "If only a range's leader is cut off from the coordinator, it hands the range to a peer after 15 s" (docs/storage-node.md).

**Cause** (read; the times agree with it). tickCutOff (internal/store/cutoff.go) begins at most maxHandoversPerS = 128 transfers a second, from 15 s on, in random order. So only 3,200 ranges are handed over within the lease. A request that replicaFor refuses, because the range cannotPassBanCheck, does not move that range ahead, and no follower campaigns against a leader that it hears.

**Fix.** None has been tried in the product. A fix might set the pace so that all ranges leave within the lease, which is cheap now that resting ranges are handed over in lists, and hand a range over at once when a request for it has to be refused. Transfers in lists fail amid reads, so [read-range-keeps-its-leader](read-range-keeps-its-leader.md) comes first. A longer lease would not be safe.

**Test.** `TestCutOffNodeHandsOverTooSlowly`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
