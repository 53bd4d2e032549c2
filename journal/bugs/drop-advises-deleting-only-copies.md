# drop-advises-deleting-only-copies: after an interrupted `raw drop --unconverted`, the commands said to delete the only copies

**Status:** fixed.

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** After a finished conversion, `raw drop --unconverted` was interrupted. A plain `raw drop` then said that the raw keys had changed, and advised deleting the copies.
For 4,096 keys those were all that was left, and following the advice lost them. 2 of 2 runs. The control passed.

**Cause.** `Discard` deleted raw keys while the record still said `checked`, so `checkUnchanged` took the deletions for raw writes.

**Fix.** `Discard` moves a finished conversion on to `dropping` before it deletes anything. An unfinished conversion, or two drops at once, can still meet the refusal,
so it now says to keep the copies.

**Cost.** One more transaction for each such drop.

**Test.** `TestADropFinishesAnInterruptedDiscard`.
