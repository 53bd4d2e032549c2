# long-key-read-hangs: a read of a very long key hung instead of being refused

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** `Get` and `Scan` with a key of 40,000 bytes ran to their deadlines.

**Cause.** Reads checked no length, and the lookup's URL was longer than a member takes.

**Fix.** Reads and questions about a status refuse a key of over 8 KiB. A scan's bounds are cut to one byte more than that, which moves them past no stored key. The Router can
[look up any key](shortened-bound-stops-scans.md).

**Cost.** A read of a key a little over the limit used to find nothing, and is now an error.

**Test.** `TestLongKeysAreRefusedAndLongBoundsAreCrossed` in `internal/store/kvapi`.
