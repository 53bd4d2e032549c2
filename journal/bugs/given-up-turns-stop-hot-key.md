# given-up-turns-stop-hot-key: callers that gave up after their second conflict stopped all commits on a key

**Status:** fixed.

**Found by** an independent check of [turns](../turns.md), by a model, before they were released.

**How it showed.** 30 tellers that retried once made about five payments in 3 s, and none in the next 27 s.

**Cause.** `Commit` took a place for a try that never came. Each such place headed the queue for its whole life. Meanwhile every newcomer was refused twice, and joined the queue.

**Fix.** A place that `Commit` takes says that it is tentative. When one expires unused, the node sends away the tentative places behind it, and takes no younger one for four times its life.
A first turn also [yields to callers that have not queued](turns-starve-client-go.md).

**What failed.** At first the key took no tentative place at all while it rested. A slow loop that had merely come late then starved, in `TestASlowTransactionGetsItsTurn`.

**Cost.** Beside callers that give up, a loop that does not gets its turn later. `Update` keeps its place.

**Test.** `TestAnUnusedTurnSendsTheOtherTentativePlacesAway` in `internal/store/turns`.
