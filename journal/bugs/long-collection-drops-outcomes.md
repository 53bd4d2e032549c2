# long-collection-drops-outcomes: a collection kept no outcomes after its first step

**Status:** fixed.

**Found by** an independent attempt to break [the fix that keeps them](rebuild-rolls-back-committed-lock.md), by a model.

**How it showed.** In that bug's scene, with 100 busy keys beside the primary, a confirmed write was still gone after the rebuild.

**Cause.** A collection stops after 4 MiB, and proposes its remainder. That was built field by field, without the new `KeepFrom`.

**Fix.** The remainder is a copy of the request, with fewer keys.

**Cost.** None.

**Test.** `TestEveryStepOfACollectionKeepsOutcomes`.
