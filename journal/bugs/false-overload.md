# false-overload: our client says that it is overloaded while few calls wait

**Status:** fixed.

**How it showed.** Two members were paused. One call waited with no deadline, and 1,000 callers went on with
deadlines of 50 ms. Once 131,071 of those had timed out, every further call failed at once with
`ErrOverloaded`. Without the one patient call none did. No answer was wrong.

**Found by** a tester, on real processes.

**Cause.** The queue is a ring, and a request that has been withdrawn kept its place until all before it had
gone (`client/batch/queue.go`).

**Fix.** The queue counts the requests that wait, and refuses by that count. Once 131,072 slots
are held by requests that are done, the waiting requests move to new positions. Answers to
earlier batches are then ignored, and the requests are sent again, as after any loss. `Remove` finds a moved request by
the position that its caller was given.

**What failed.** To move them in `Add` kept that from being inlined, which cost about 2 ns for each request.

**Cost.** One more counter, which an answer updates once for its batch. In such an outage a ring can take twice the memory, and is passed over once in
131,072 requests at most.

**Tests.** `TestCallsThatHaveTimedOutDoNotFillTheQueue` in `internal/lab/checks/clienttest`, and
`TestRequestsSurviveTheCompactionOfTheRing` in `client/batch`.

**Second reader.** The first case now passes on real processes. Then 600 callers, most of them impatient, ran
while members were paused and killed. The ring was compacted 15 times, and none of 390,000 answers was repeated,
stale or lost. Nor was any with a build that compacts far sooner, which with 15% of datagrams dropped also
compacted 322 times in frontends. TLS was not tried. By reading, a gateway that withdraws 131,072 requests
within every round trip would ignore every answer for as long as that lasts. That was not reached.
