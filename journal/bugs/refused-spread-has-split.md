# refused-spread-has-split: `range spread` says that nothing was changed, after it has split 300 ranges

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A span has 16,300 ranges, and `range spread --parts 300` is run on it. The dry run passes, 300 ranges are split off, and only then is the spread refused, because the span now has over 16,384 ranges. The command exits with 4. Two runs of 10,000 parts and of 9,999 would do too.

**What it breaks.** "With 2 (bad input) and 4 (refused), nothing was changed" (docs/operating.md), and P9.

**Cause** (read). checkSpread (internal/api/adminserver/spreads.go) counts the ranges that the span has now, and the dry run is not told of the cuts. rangeSpreadCmd.Run (internal/cli/rangespread.go) passes the second request's refusal on as it is, after its splits. So does any other refusal that comes between the two requests, such as that of an overlapping spread.

**Fix.** None has been tried in the product. One idea is to tell the dry run how many cuts will be made, and exit with 1 on a refusal after the first split.

**Test.** `TestRefusedSpreadHasSplit`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
