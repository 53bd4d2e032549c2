# agent-gives-own-region-as-previous: amid merges, `GetPrevRegion` at the agent gave the key's own region

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** About one call in fifty returned the region that holds the key, with no error.

**Cause.** The agent looked up the key's region, and then the one that reaches its start. If the two had merged in between, the second
lookup found the merged one.

**Fix.** Both lookups go through `atOneMoment`, as [a scan's](agent-scan-skips-keys.md) do. Demanding that the region ends at that start
would not do: the key's region may have split meanwhile.

**Cost.** Four lookups in three round trips, where there were two in two.

**Test.** `TestEachAnswerWasTrueAtOneMomentAmidSplitsAndMerges` in `internal/agent` changes the ranges at random before any lookup, keeps
every state, and demands that one of them gives the whole answer. It has two mutants.
