# agent-gives-no-region-amid-splits: amid splits, the agent gave PD's client no region and no error

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** With `WithEnableRouterClient`, about one lookup in fifty returned nil twice.

**Cause.** An answer to a query has one description for each ID. If two keys found one range before and after its split, the second got the
ID 0, in the belief that PD's client would ask again. It does not.

**Fix.** The answer takes the newest description, and the keys that found an older one are looked up again. A query's keys are separate
calls, so they need no common moment, and a plain lookup is still made once.

**Cost.** A further round trip for a query that meets a split.

**Test.** `TestEachAnswerWasTrueAtOneMomentAmidSplitsAndMerges` in `internal/agent` changes the ranges at random before any lookup, keeps
every state, and demands that one of them gives the whole answer. It has two mutants.
