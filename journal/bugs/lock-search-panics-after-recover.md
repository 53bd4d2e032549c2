# lock-search-panics-after-recover: a storage node crashed after a recovery, if it was searching for old locks

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** `recover` was run while a node cleared the locks of a large abandoned transaction. The node died
of a nil pointer in `searchRange`.

**Cause.** A report in the middle of a pass met the new generation, and discarded all searches. The safe point was
the same, so the pass went on without them.

**Fix.** A pass ends with its generation. A report also names the generation that asked for the search, and no other
counts it, since the node learns of the change only from the answer.

**Cost.** A few bytes in each report.

**Tests.** `TestASearchBeginsAgainInANewGeneration` in `internal/store/collector`, and
`TestANewLeaderWaitsForHoldsAndRepeatsNoSearch` in `internal/placement`.
