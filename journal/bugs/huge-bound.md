# huge-bound: a range that 0.1.0 split at a key of over 256 KiB has no route

**Status:** fixed.

**How it showed.** The report of a range with a bound of 1 MiB was rejected. Such a range cannot be looked
up, and is never repaired. Only version 0.1.0 can have made one, by splitting a hot range at a key that was
read ([long-split-key](long-split-key.md)).

**Found by** a second reader of long-split-key.

**Cause.** The map takes bounds of up to `rangemap.MaxBoundBytes`. Version 0.1.0 limited a key that is read
only by the size of a request, which is 16 MiB.

**What failed.** The limit was raised to 16 MiB, and the tests were run. The bound of 1 MiB then got its
route. But reports with bounds at the new limit ended the whole stream of reports, since a message may have
only 16 MiB. So any limit leaves some such ranges out. Those that it let in could still not be repaired,
since a copy's manifest has no room for them, and a stolen certificate's routes could be 64 times as large.

**Weighed on paper for format level 2.** `upgrade finalize` could name such a range. But no release has a command that mends one, so that
would only keep the cluster from the other fixes of that level. Each replica could cut the bound as it loads it, since no stored key lies
between the two. But replicas would do so at different moments, and disagree about a command that names such a key, and two huge bounds
with one beginning would leave a range with no keys at all.

**Fix.** Once the upgrade is finalized, each such range cuts its bounds to 256 KiB by an entry in its own log, so its replicas do not disagree
(`store/hugebound.go`). Both neighbours arrive at the same bound without asking each other. A range that would be left with no keys is dropped by each of its nodes.
A shorter cut would have passed bounds that already have routes.

**Tests.** `TestRangesWithHugeBoundsGetRoutesAndCanBeRepaired` in `internal/store`, with a mutant. It was not tried on real processes.

**A sliver and a merge.** A range that is left with no keys, a sliver, is dropped without a look at its merges. It can be in none: a merge is ordered only
between two routes at their present epochs, and no release has given a sliver a route. (A later reading of the releases confirmed that: the map of 0.1.0 refuses bounds over 16 KiB,
and that of 0.1.1 those over 256 KiB. An independent check could make no sliver on 0.1.0 at all.) But a follower could shorten or merge a neighbour before it had dropped the sliver.
That then lay inside the neighbour, and hid its later keys from the node's search, so a copy could have been installed over them. Slivers are now left out of
that index. `TestASliverHidesNoNeighbourThatHasGrownOverIt` shows the wrong search, and has a mutant. The copy itself was not staged.
