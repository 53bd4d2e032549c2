# timestamp-without-time: a transaction that started at 1 was told that committed keys do not exist

**Status:** fixed.

**How it showed.** Under the race detector, the test of [timestamp-zero](timestamp-zero.md) got a transaction that started at timestamp 1.
It read an empty database.

**Found by** `make race`.

**Cause.** It is the same bug of PD's client. That writes an answer's time and its counter one after the other, while a later call resets
and reads them. So the time can be 0 beside a true counter. Nodes refused only the timestamp 0.

**Fix.** From `client-go`, a node refuses every timestamp whose time is 0. A true time with a counter of 0 is an
[old timestamp](stock-old-timestamp.md), which no node can tell.

**Second reader.** The change was read, and nothing was found. The three requests that clear a lock are not judged, so one that was taken at
such a timestamp can still be cleared. It was not tried on real processes.

**Cost.** None. The test that provokes the race in PD's client no longer runs under the detector, which would fail every test beside it.

**Tests.** `TestClientGoReadsNothingAtATimestampWithoutATime` in `internal/store/kvapi`.
