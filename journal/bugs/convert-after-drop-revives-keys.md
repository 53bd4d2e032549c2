# convert-after-drop-revives-keys: a repeated `raw convert` after `raw drop` brought deleted keys back

**Status:** fixed. An independent check of commit 25aa22c0, by a model, found it.

**How it showed.** Raw keys were converted, a transaction deleted one copy, and `raw drop` spared that raw key. The same `raw convert`, as a repeated script would run it, then succeeded, and the key was back with its old value.

**Cause.** `Conversion.isBoundBy` took the stage `dropped` for no conversion at all. That was meant for copies that are lost with their range, but a deleted copy looks the same.

**Fix.** That stage binds like the others. The repeat is refused, and the refusal says what `--start-over` would bring back. Succeeding without copying would mislead an operator whose copies were indeed lost.

**Cost.** Making lost copies again takes that flag.

**Test.** `TestADropKeepsTheRawKeysWhoseCopiesAreGone`.
