# split-reports-another-split: `range split --key` reports success after somebody else's split

**Status:** fixed.

**Found by** a model's reading, and shown on real processes by an independent check, by a model.

**How it showed.** The request was lost in a failover, and the range was split elsewhere within 3 s. The command exited 0, though no range began at its key.

**Cause.** `boundsChanged` took any higher version for done.

**Fix.** With `--key`, the command succeeds only if a range begins at that key. [move-misreported](move-misreported.md) has the same mistake in other commands.

**Test.** `TestAnotherChangeOfTheRangeDoesNotPassForTheOneAskedFor`.
