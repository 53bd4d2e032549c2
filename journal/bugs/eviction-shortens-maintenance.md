# eviction-shortens-maintenance: PD's `evict-leader-scheduler` cut a maintenance to an hour

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** A node had eight hours of maintenance. After PD's request it had one.

**Cause.** The request names no time, and always got the default.

**Fix.** It gets the time that is left, if that is longer.

**Test.** `testPDStores`, in `internal/api/adminserver/pdtools_test.go`.
