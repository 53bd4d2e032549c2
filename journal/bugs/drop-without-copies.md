# drop-without-copies: `meridian raw drop` deletes raw keys whose copies are gone

**Status:** fixed. That was before any release had the command.

**How it showed.** Raw keys were converted, and most of the copies were then deleted, which is also what `range recover` does to a range that
has lost all its replicas. The drop deleted every raw key, and so the last copy of those.

**Found by** a model's second reading, on real processes.

**Cause.** The drop checked that the raw keys had not changed, and trusted the record of progress about the copies. That record lies in another range.

**Fix.** A raw key goes only if its copy exists. The command counts the others, and a new conversion copies just those. A copy that an application
has deleted looks the same, so its raw key stays too, until `--unconverted`. The drop now reads every copy once. Values are not compared, since applications change them.

**Test.** `TestADropKeepsTheRawKeysWhoseCopiesAreGone`, with a mutant. `TestAConversionAndADropGoOnAfterEveryCrash` deletes one copy, and now demands that its raw key stays.
