# questions-behind-stall: a range that loses its majority holds up questions about others for seconds

**Status:** fixed.

**How it showed.** On storage nodes in one process. A node led two ranges, and lost both followers of one. Another node kept 64 questions
about transactions of that range under way. Its question about the sound range then took 4.2 s, where it had taken 1 ms. After that,
none took over 0.2 s in 16 s more. No answer was wrong. It was not tried on real processes.

**Found by** the second reader of [stock-old-timestamp](stock-old-timestamp.md), by reading.

**Cause.** A node has 16 questions under way to any other, which answers 16 at once for one certificate. A question about the stalled range
keeps its place for the 2 s of a quorum check, until that range's leader steps down. Meanwhile a prewrite that passes a read on, or under
TLS a request that meets a lock, waits or is told to try again.

**A first fix,** which format level 1 still runs. The asker knows the range, from the coordinator's answer or from its own replica. The last four of its 16 places now go only to
a range with no question under way (`internal/store/questionplaces.go`). A question whose caller gives up keeps its place until it is
answered, or is 2.5 s old, since the leader goes on with it. No question is refused, and no message or answer has changed.

**What failed.** With the four places alone, callers that gave up still filled the leader's own 16.

**What that left.** Each further stalled range takes one of the four. More places would raise what a stolen certificate can take,
and giving a question up sooner would fail those about ranges that are only slow. By reading, nodes that share a name can also still
fill the leader's places between them.

**Cost.** One range gets 12 places, and not 16, so up to a quarter fewer questions a second from one node. Beside a stalled range, each
other range gets one place. In one process on a crowded machine, three runs each, 64 callers got 17,000 to 39,000 answers a second, against
19,000 to 33,000 before. With 2,000 callers it was 15,000 to 33,000, against 19,000 to 32,000.

**Second reader.** Each release looked at every waiting question. With 10,000 callers a node got 6,000 answers a second, and with 40,000 it
got 700, against over 21,000 before the fix. Each range now has a queue, and they take turns, which gave 26,000 and 21,000. Over 16 ranges,
40,000 callers still got only 14,000, against 24,000, and some timed out. These are single runs, in one process.
`TestABacklogOfQuestionsDoesNotSlowEachOne` covers it. On real processes, contended transfers ran as fast as before, with and without TLS, and
18 nodes that were stopped amid them each ended within 0.3 s. A further reader found no fault in the queues, by reading.

**Fix.** From format level 2, a question is a numbered message on the link, and needs no connection (`store/asking.go`). Each range has 16 places of its own at the
asker. The leader charges each question 8 KiB of its certificate's 32 MiB, so other ranges wait only behind about 4,000 stalled questions at once. To cancel the oldest
instead was weighed, but their reads would still wait in the loop, with no bound.

**Tests.** In `internal/store`, `TestQuestionsAboutAStalledRangeHoldUpNoOthers`, `TestAbandonedQuestionsAboutAStalledRangeHoldUpNoOthers`,
`TestFourStalledRangesLeaveAPlaceForAQuestion` and `TestPlacesForQuestionsAreNeitherExceededNorLost`.
For level 2, `TestTwentyStalledRangesHoldUpNoQuestionAboutAnother` and `TestOneCertificatesQuestionsAreBounded`, with three mutants.
