# turns-starve-client-go: a writer that takes no turns never committed on a key where others did

**Status:** fixed.

**Found by** an independent check of [turns](../turns.md), by a model, before they were released.

**How it showed.** Beside eight tellers that used `Update`, eight with `client-go` committed 0 times in 60 s. So did a loop whose keys differed between tries.

**Cause.** A node refused every prewrite without a place while anyone waited, and the queue never emptied.

**Fix.** A transaction's first turn yields to writers that claim no seniority. If it loses that turn, its next one shuts them out. The same scene then gave 349 commits to `Update`, and 276 to `client-go`.
Letting such writers always pass was not tried: a slow transaction would then lose to them for ever, and hold up its whole queue.

**Cost.** Beside such writers, which include the first two tries of a loop of `Begin` and `Commit`, a transaction can need two turns.

**Test.** `TestOnlyOutsidersPassATurnThatYields` in `internal/store/turns`.
