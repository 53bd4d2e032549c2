# silent-node-moves-in: a node that told no timestamp brought later data in without a floor

**Status:** fixed.

**Found by** a model, while it built [the vetting](../moving-in.md#who-is-refused).

**How it showed.** Without `init --timestamps-above`, a node's ranges got routes if its first heartbeat counted none, or if it joined after a recovery. Reads then missed its later data.

**Cause.** Only the first heartbeat was judged, and a later generation took every such node for one that it had forgotten.

**Fix.** A node that tells no timestamp stays in doubt, in the log and the roll, until one of the cluster's own ranges has a replica on it. Meanwhile it is turned away as soon as it
counts or reports any other range. A range is the cluster's own if it has a replica on a node that is beyond doubt, or is the unused first range and has since changed.

| option | why not |
|---|---|
| Refuse every node that tells no timestamp | An empty TiKV could not begin a new database. |
| Go by whether this cluster allocated the range's ID | Each failover lifts the allocator above every small ID. |
| Never let in a node that has once shown an unknown range | After a failover an honest node can count a replica before its range reports, and would be refused for good. |

**Cost.** One more commit for each such node. After a failover an honest one can be turned away until its range has reported. If a restore without a roll knows
no node that shares a range with them, such nodes stay refused, and need a new founding with a floor.

**Tests.** `TestANodeThatSeemedEmptyIsTurnedAwayOnceItShowsItsRanges`, `TestWhatVettingHasFoundOutlastsAFailoverAndARestore` and `TestNodesThatTellNoTimestampGrowANewDatabase`, with six mutants.
