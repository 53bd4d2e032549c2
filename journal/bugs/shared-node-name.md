# shared-node-name: a new storage node could join under a live node's certificate name

**Status:** fixed.

**Found by** an audit of the defaults, by a model.

**How it showed.** Nodes that were all given one certificate joined without a word, although nodes of one name are not protected from each other.

**Fix.** A new node is refused while the one node that has its name is heard. A name that two nodes share already takes more.

**Cost.** A node that has been silent for 2 s does not keep its name, because the newcomer may be that node with a new disk and address. So a refused node
that keeps trying joins when its namesake next stops. This catches a mistake, and does not stop a thief.

**Tests.** `TestANewNodeMayNotShareALiveNodesName`, `TestANodeReplacesItselfUnderItsOwnName` and `TestNodesThatShareANameAlreadyMayAddMore` in `internal/placement/registry`.
