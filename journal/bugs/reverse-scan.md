# reverse-scan: a reverse scan left out whole ranges, with no error

**Status:** fixed.

**How it showed.** With 94 merges in 90 s and no fault, 6 of 1,374 reverse scans lacked keys.
`IterReverse(nil, nil)` needed no merge: it returned the first range only.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A forward scan had to start inside its range, but a reverse scan was only clamped to it. The
stock clients find a reverse scan's range with `GetRegion` and then `GetPrevRegion`. After a merge between
the two they scan a lower range at its current epoch, and take the reply for all keys below their bound.

**Fix.** The range must hold what lies just below the upper bound, or the answer is `KeyNotInRegion`, on
which both clients look the route up again. `client-go` always sends an unbounded reverse scan to the first
range, so that one gets an error that asks for a bound, and not 20 s of retries.

The other requests were read beside the clients' code. `ScanLock` clamped its start too, and now checks it
unless it is empty. Gets, batch gets, forward scans, checksums, and all writes, `DeleteRange` and
`ResolveLock` among them, already checked every key. The far end of a scan is still clamped, which is
right: the client goes on from the end of the range whose epoch it named.

**Second reader.** The checks were read beside the stock clients' scanners, raw and transactional, and
the paging of `ResolveLock`. Nothing was found.

**Cost.** `IterReverse(nil, ...)` is refused on a cluster of several ranges.

**Tests.** `TestAScanMustBeginInItsRange` in `internal/store/mvcc`; `TestAReverseScanLosesNoKeysToAMerge`
and `TestAReverseScanFromTheEndIsWholeOrRefused` in `internal/lab/checks/safety`; and
`TestScansAreWholeWhileRangesSplitAndMerge` in `internal/lab/checks/drill`. The lab's registers relied on
the missing check to test the epoch, and now scan from a neighbour ([the list](../replaced-tests.md)).
