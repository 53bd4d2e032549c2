# first-node-after-restore: the first storage node cannot join a restored cluster

**Status:** fixed.

**How it showed.** A cluster without storage nodes was backed up and restored. A minute after its first
node was started, no key was served, and the node was still waiting to join.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The node offers the first range, and then asks for its route to learn whether the offer was
taken (`internal/store/join.go`). A new generation gives no route until the range has reported, and the
range cannot report until the node has its answer.

**Fix.** After the first generation the node drops its offer and joins empty, and the coordinator keeps no
route for the offer. The node's log and `status` name the command that makes the first range:
`meridian range recover --accept-total-loss`. If nodes with data return instead, their ranges are served.

A sibling was found by reading. A node with data that brought the first range to such a cluster passed for
a new one, and so counted as [accounted for](restore-before-rebuild.md) before its bans were heard. It no
longer does.

**What failed.** Serving at once cannot be safe. The same backup may be older than all of a cluster's data,
whose nodes are down. One empty node would then serve every key as empty, and no process can tell the two
cases apart.

**Second reader.** By reading, a later leader of the generation does not revive the offer's route from
the log either. Nothing was found. No mix with release 0.1.0 was run.

**Cost.** Such a cluster needs one command, which takes 45 s. A TiKV node makes its first range without
asking, and is not held back.

**Tests.** `TestTheFirstStorageNodeJoinsARestoredCluster`, which was [replaced](../replaced-tests.md), and
`TestAnEmptyNodeHidesNoDataFromARestoreThatIsOlderThanAllOfIt` in `internal/lab/checks/safety`.
`TestABootstrapDoesNotAccountForAWitness` in `internal/placement`.
