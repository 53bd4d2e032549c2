# shortened-bound-stops-scans: no forward scan could cross a huge bound of release 0.1.0

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** After finalizing had cut a bound to 256 KiB, a scan across it retried until its deadline.

**Cause.** A scan goes on from its range's end, and the Router put that key into a URL. A server takes 64 KiB of headers.

**Fix.** A key of over 31 KiB goes in the body of `POST /route/v1`. The Router sends at most 256 KiB of it, since no bound is longer.

**Cost.** Such a lookup needs a member or relay of this release.

**Test.** `TestLongKeysAreRefusedAndLongBoundsAreCrossed` in `internal/store/kvapi`.
