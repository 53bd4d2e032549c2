# questions-behind-stall: a range that loses its majority holds up questions about others for seconds

**Status:** open.

**How it showed.** On storage nodes in one process. A node led two ranges, and lost both followers of one. Another node kept 64 questions
about transactions of that range under way. Its question about the sound range then took 4.2 s, where it had taken 1 ms. After that,
none took over 0.2 s in 16 s more. No answer was wrong. It was not tried on real processes.

**Found by** the second reader of [stock-old-timestamp](stock-old-timestamp.md), by reading.

**Cause.** A node has 16 questions under way to any other, which answers 16 at once for one certificate. A question about the stalled range
keeps its place for the 2 s of a quorum check, until that range's leader steps down. Meanwhile a prewrite that passes a read on, or under
TLS a request that meets a lock, waits or is told to try again.

**Why it is not fixed.** The asker often does not know the range, so it cannot keep places for each. Giving a question up sooner would
fail those about ranges that are only slow. The places bound what a stolen certificate can take. No fix was built.

**Tests.** `TestQuestionsAboutAStalledRangeHoldUpNoOthers` in `internal/store` is marked as expected to fail.
