# suffixed-bound: a reverse scan left out a key at a bound that clients misread

**Status:** fixed.

**How it showed.** An admin called PD's `SplitRegions` with the encoding of "c" and one more byte. From then
on a reverse scan over b, c and d gave d and b, with no error, and a forward scan never ended.

**Found by** a tester, on real processes.

**Cause.** `client-go` drops what follows the encoding in a bound. So it looked for "c" above that bound,
while the key lay below it. `meridian range split` cut such a suffix off, but `SplitRegions` and a raw
client's split took the key as it was.

**Fix.** Both now cut it off too (`rangemap.CutSuffix`), and a node refuses to split at such a bound whoever
asks. A scan that would cross one which 0.1.0 has made gets an error, which says to merge the two ranges.

**Second reader.** `SplitRegions` and PD's HTTP operator now give a sound bound on real processes, and one at
the empty key did no harm. But at a bound that 0.1.0 had made, a forward scan still never ended, nor did `GC` or a
transactional `DeleteRange`. `client-go` ends its request at "c", so the node saw no crossing. The empty request
that comes next now gets the error (`TestAForwardScanEndsAtABoundWithASuffix` and
`TestADeleteRangeAndAGCEndAtABoundWithASuffix`).

**Cost.** A raw key that happens to begin with a whole encoding cannot be a bound. The split is made just below it.

**Tests.** `TestAReverseScanSkipsNoKeyAtABoundWithASuffix` in `internal/store/kvapi`, and
`TestSplitRegionsCutsASuffixOffAnEncodedKey` in `internal/placement`.
