# raw-spread-leaves-parts-empty: with raw decimal keys, `range spread --parts 100` leaves 90 parts empty

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** `range spread --start raw:z000000 --end raw:z999999 --parts 100` succeeds, and calls the span even. But its cuts are equal steps over all 256 bytes, such as z0j\x03\x9d. So 90 of the 100 parts can never hold a key of that form, and the whole load meets the other 10.

**What it breaks.** "bounds that end in decimal or hexadecimal digits are cut at such keys. A KEY is a transactional client's key, raw:KEY for a raw client's key..." (`meridian range spread --help`).

**Cause** (read). rangeSpreadCmd.plan (internal/cli/rangespread.go) gives keytext.Divide the bounds after keytext.BoundAt. For a raw key that is a bound just below it, which ends in bytes of 0xFF, so Divide falls through to the alphabet of all bytes.

**Fix.** None has been tried in the product. One idea is to divide the raw keys as they were given, and pass each cut through BoundAt. Or refuse --parts for raw keys.

**Test.** `TestRawSpreadLeavesPartsEmpty`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
