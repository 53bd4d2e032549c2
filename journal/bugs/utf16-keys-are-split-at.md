# utf16-keys-are-split-at: `range spread --keys` takes a file in UTF-16, and splits at garbage

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** `range spread --keys` is given a file in UTF-16, as `>` in Windows PowerShell and "Unicode text" in a spreadsheet write it. It succeeds. But it splits at keys such as \x00s\x00a\x00l\x00e, so the four real keys all stay in one range. And the span that it keeps spread and unmerged for a day is [\x00, \xff\xfes\x00a...), which is nearly every key, so any other `range spread` is refused for overlapping.

**What it breaks.** Bad input exits 2 and changes nothing (docs/operating.md#everyday-work).

**Cause** (read). readKeys in internal/cli/rangespread.go knows only UTF-8's byte order mark, and keytext.Unescape takes any byte as it is.

**Fix.** None has been tried in the product. A fix might decode a file that begins with a mark of UTF-16, or refuse a line with a raw control byte, since keys have \xNN for those.

**Test.** `TestUTF16KeysAreSplitAt`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make faults` runs it.
