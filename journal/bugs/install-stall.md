# install-stall: catching up with one full range stops a node for seconds

**Status:** fixed.

**How it showed.** A restarted node needed a copy of a range of 6 million rows. Its loop stopped for
seconds, and its memory rose to 1.5 GB. After 3 s of silence its peers take it for dead.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A copy that replaced a replica waited in memory, and `install` in `internal/store/install.go`
put it into the turn's batch key by key. Only a new replica's copy went into a table file.

**Fix.** Every large copy is now streamed into a table file, and ingested in one step.
[bulk-removal](bulk-removal.md) describes that change.

**Second reader.** The first scene passed in its original form, in which the node's longest turn took
10 ms. The attacks on the ingest are in [bulk-removal](bulk-removal.md).

**Cost.** See that entry.

**Tests.** `TestCatchingUpWithAFullRangeDoesNotStopTheNode` in `internal/store/catch_up_test.go` counts
the bytes that pass through the node's write-ahead log. The first scene was run again once, with real
processes and 6 million rows. The longest turn took 13 ms, and the node's memory rose to 248 MB.
