# convert-overlooks-lost-copies: a repeated `raw convert` said that all bytes were checked, though a copy was gone

**Status:** fixed.

**Found by** an independent check, by a model. No data was lost, since `raw drop` spares such a raw key.

**Cause.** The check only compared the raw keys with those that had been copied. The message read as if it had looked at the copies.

**Fix.** A run that resumes or repeats a conversion now looks for the copies, counts those that are gone, and says how to make them again. It does not do that by itself, since an application may have deleted them.

**Cost.** Such a run reads all raw keys and copies once more.

**Test.** `TestADropKeepsTheRawKeysWhoseCopiesAreGone` in `internal/rawkeys`.
