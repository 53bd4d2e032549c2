# promise-reads-as-kept: `status` seems to say that a cluster without a roll needs no right clock

**Status:** fixed. That table had not been released.

**Found by** a model, in [a fresh reading of the manual](../runs/fresh-reader-0.3.0.md).

**How it showed.** Every new cluster's first `status` ended with the row "no roll   a recovery needs no right clock". It meant that this promise does not hold.

**Fix.** The promise comes first, and its verdict begins with "yes" or "no". The JSON is as before.

**Test.** `TestAPromiseThatDoesNotHoldIsAnsweredWithNo`.
