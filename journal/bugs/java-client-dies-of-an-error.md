# java-client-dies-of-an-error: a passing lack of heap or files ended the Java client for good

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** After one request had run out of heap, or after the agent restarted while the gateway had no file to spare, every call
timed out.

**Cause.** Any `Error` ended the client's one thread. And a class was read from its file at its first use, whose failure the JVM remembers.

**Fix.** The thread outlasts errors, and all classes are loaded with the client. Catching errors alone would have lost calls: one could be
taken from a collection just before the allocation that failed, or be entered as open and never written. So a call now leaves a collection
only after it has entered the next, and any failure of a write ends the connection.

**A failed try.** At first a caller whose write had failed woke the reader with `shutdownInput`. On crowded cores the test then hung in 6 runs of
25. We suppose that the first call of that native method needs heap too. Now the caller only leaves a flag, which the reader checks ten times a
second, and 25 of 25 passed.

**Cost.** One more lock for each Answer, which the timings do not show.

**Test.** `TestClientsOutlastMishaps/Java/heap` in `internal/lab/checks/agenttest` (`make clients`). It fails on the old client. So does
`Java/files`.
